# Bucket names

**Problem.** InfluxDB's compatibility API names the default retention policy `wind/autogen` or `wind/`, and a dump calls it `wind`. They were three buckets, so the overlap of a migration summed to 500 instead of 250.
`row.NormalizeBucket` now gives the label for every writer. The difficulty is a batch ID that 0.5.0 recorded, since the bucket is part of the fingerprint.

| Fingerprint | A retry across the upgrade |
|---|---|
| The normalized name | 422 while the ID is recent, and later a second copy |
| The name as sent | Recognized. But a source without a shard key is hashed with its bucket, and may move to a shard that knows the fingerprint from other rows. If its first attempt had failed, the retry would get 204 and store nothing |
| The name as sent, unless a row changes its shard | Recognized for turbines. Otherwise as in the first row: never a silent loss, and the merge removes a second copy |
| The same, and a batch whose rows would move keeps the name of its first attempt (chosen) | Always recognized. The node looks the other name's fingerprint up on all of the batch's shards, with the lookup that 0.5.0 answers too |

Below format 6 a new such batch gets the name as sent, because its retry may reach a node of 0.5.0, which looks nothing up. Omitting only the rows that the old shards have would have needed a second batch ID for the rest.

The check needs each row's source key, which the cache does not hold, so such a batch is parsed without the cache. Its cost was not measured.

The record of a line that 0.5.0 had refused holds the name as sent too, so the normalized retry got 204 for a line that was never stored. The leader now also looks for each row under the two aliases of its bucket.

A binary request from an earlier client or spool is normalized by the node, which withholds the IDs, because the client would compute name checksums from its own spelling. The client has chosen the shards,
so a row that would move keeps its name; refusing it would lose it.

A program that built a batch again with an upgraded Go client got another fingerprint, because `NewSource` normalized the name. A batch with the program's own ID now keeps the names as given, in the spool too.
If no row would move, it is sent normalized under that fingerprint. Otherwise the client cancels the ID on the old shards, and delivers the rows of those that lacked it as a normalized successor. A lookup would have needed a new message, which 0.5.0 refuses.
A batch that 0.5.0 had divided after a 413 was stored twice, since its shards show only the cancellation. Now an earlier cancellation makes the client cancel the four successors too, and so on down.
Each row ends as stored under some ID or canceled under all, which no later client can change. The latter go into one normalized successor of the whole batch; one per piece would change its ID with the depth of the search.
The client's own cancellation looks like that of 0.5.0, so each repetition searches one level deeper, down to pieces of 4 KiB. `SplitLargeBatches` must be as it was, as for any successor.

Stored data is merged by export, import and deletion. Merging at read time would have had to resolve duplicates between two series on different shards.

## Remote write

Accepting `_measurement` and `_bucket` changed which series of a body are stored, under an unchanged fingerprint. In a rolling upgrade, a retry of a batch that 0.5.0 had stored without them got 204, and stored nothing.
Such a body now has another fingerprint, as in the first row above. A second batch for only those series would complete the retry, but a batch would no longer be atomic on a shard.

## accept_partial

Refusing `accept_partial=false` outright would have made clients discard valid batches. The node checks all lines before it submits any, as InfluxDB 3 does. A shard's own limits are [checked first](partial-batches.md#accept_partialfalse).
