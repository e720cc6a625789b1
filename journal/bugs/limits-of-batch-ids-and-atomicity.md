# Three limits of retries and atomicity (open)

**Found by** a model's reading of the manual and the journal. Each is a stated limit in docs/guarantees.md. None loses an acknowledged reading.

## A reused ID gets 422 for less than 10 minutes

A node of 3 GiB that applies 60,000 batches per second remembers an ID for 28 to 56 s ([batch-id-memory.md](../batch-id-memory.md)).

**Afterwards nothing is dropped.** A duplicate is recognized by a hash of the ID and the content, which segments keep. So a true retry stays a duplicate, and other content is written as a new batch.
The harm is that of a write without an ID: a client that encodes its retry differently can undo a correction, and is not told.

| Option | Why not |
|---|---|
| Smaller entries | Ten minutes are 36 million IDs. A false 422 discards a batch, and fewer than one a year needs 41 bits per ID. That is 185 MB before any overhead, and the table has 161 MB |
| More memory | 1.7 to 3.5 GB at today's 48 bytes per ID. An unbounded table has killed nodes |
| 503 while the table is full | Caps such a node at 5,600 requests per second, to detect a client's mistake |
| A Bloom filter, confirmed on disk | Possible, and not built. Records are sorted by time and content, so each of 600 false hits per second would read all young records. It needs an index by ID, which is a new segment format |

**Test.** `TestReusedBatchIDIsANewBatchOnceItHasLeftAFullTable`, which also requires that the other content is not taken for a duplicate.

## A request without an ID is not atomic above 16 MiB for one shard

**Attempt.** The [measurement that chose pieces](../admission.md#very-large-writes) is older than [the fix for large entries](large-entry-causes-elections.md), so one entry per shard was built again.
Three nodes of 4 GiB with 24 shards shared four cores, beside small writes to all shards. Three requests of each size:

| Body | Pieces: slowest other write; elections | One entry: slowest other write; elections |
|---|---|---|
| 32 MB | 0.04 to 0.09 s; 0 | 0.21 to 0.38 s; 0 |
| 120 MB | 0.06 to 0.08 s; 0 | 1.2 to 3.7 s; 2 to 11, and one of the three got 503 |

It was not kept: a legal request would disturb other shards and may never commit. A higher threshold only moves the limit, and slow links need the present one.
413 makes stock clients discard the body, which is worse than a part of it after a 503 that they retry. Staging pieces in the log would need seals and segments that carry staged rows, and was not built.

**Test.** `TestPartlyStoredOversizedRequestHasAnUnknownOutcomeAndARetryCompletesIt`.

## A retry without an ID undoes a correction

No fix exists. The requests A, B, A are the same bytes whether the third is a late retry or a deliberate reversal. The store promises that the later write wins, so the reversal must be stored.

**Test.** `TestOnlyAnIDKeepsARetryFromOverwritingACorrection`.
