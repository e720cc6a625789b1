# Cached IDs stored rows under other turbines

**Found by** an independent model's reproductions on real processes: a shard that lost every disk, and two forced recoveries that shared an epoch. Later writes got 204 and were dropped, or overwrote other turbines' readings.

**Cause.** A shard that loses entries assigns their source IDs and field indexes again. The epoch was the only guard for the caches of nodes and Go clients, and it does not change when the loss goes unnoticed. A leader checked no ID of another node, and `Apply` skipped undefined ones without a trace.

**Fix.** A proposal carries a [checksum of the names](../../docs/formats/row.md#name-checksum) behind its IDs, and the leader compares it with its catalog before the append. After a mismatch the sender drops its cache and sends names. Every ID must be defined, also without a checksum. `Apply` logs and counts a row that an earlier leader let through.

| Option | |
|---|---|
| A random ID per founding and forced recovery | Misses a rollback that nobody notices |
| The index and term of the entry that defined the IDs | Terms repeat after a rollback |
| A running hash of the catalog's history | Needs a hash for every point in it, and dropped names are gone after a restart |
| A sum of name hash times field index | Collides when two swapped fields have different counts of values |
| **A sum of one nonlinear term per value** | Independent of history, and unchanged when rows are joined or cut into pieces |

- A node rebuilt the names of refused rows from its cache by ID. After a rollback that cache can hold two sources for one ID, so each row is now matched by its own checksum.
- An earlier Go client cannot state a checksum, so it gets no IDs at format version 4, and sends names. Until that version, leaders check only that IDs are defined.
- A node cannot recompute a client's checksum after it has removed expired numbered rows. The client then sends that part with names.
- The caches of queries are keyed by a generation of one store in one process, so they cannot outlive a loss. The directory had [the same mistake](directory-rollback.md).

**Cost.** `BenchmarkWriteLines`, three alternating runs on two cores of a busy machine, in ns per reading: `tidy` 16.4, 15.4, 18.2 before and 25.5, 27.5, 25.4 after; `fleet` 36.5, 32.3, 26.5 and 32.8, 40.8, 47.2; `narrow` 132, 153, 152 and 193, 164, 125. The leader walks each value once more. A cached source takes 8 more bytes. On three nodes at 1 million `tidy` readings per second, whole runs took 17.0, 16.3 and 17.5 server CPU seconds before, and 16.0, 15.4 and 20.5 after, which is within the noise. Every data check passed.

**Tests.** `TestLeaderAppendsOnlyIDsThatNameTheSendersSeries`, `TestRowsKeepTheirSeriesAfterUnnoticedRollback` in `ingest` and `client`, `TestRequestsOfVersion1KeepTheirSeriesAfterUnnoticedRollback`.

On nine processes, a shard was rolled back on all three disks without witnesses. The rows of a node, of the Go client and of the client of 0.4.0 then kept their turbines.

**Failed attempt.** The first version lost the checksum, because the router resets each part. The tests with the in-memory engine passed, and the one with real hosts showed it.
