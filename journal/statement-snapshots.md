# One snapshot for a statement with several reads

**Problem.** An InfluxQL statement reads in slices, by column and by subquery, and each read took its own snapshots. With nodes of 64 MiB, a day's mean in `TestInfluxQLPanelsDuringFaults` matched no version of the data.

| Option | Why not, or why |
|---|---|
| Detect a change between reads, and retry | A live range changes several times per second, so the statement would never finish |
| One read, sorted in a temporary file | Covers slices, but not a sole `max`, pushed beside computed columns, or subqueries. `LIMIT` would read everything |
| Read any replica at a log index | A flush discards the versions of earlier indexes |
| **The node that first answers for a shard holds its snapshot** | Chosen. One rule for all kinds of read |

Most panels take one read, and must keep their relays and shared executions. So a session holds nothing until a second read is due, and the statement then starts again.
Slices, wildcards, a sole `max` and `SHOW` are known to need more, and skip that restart.

A held snapshot keeps flushed memtables, which have 35% of the memory where a query has 5%. Past that share, the node moves a shard to its current state and records the times that changed.
Only a later read of those times fails. So an export of history survives any ingest, and so do the shards that a wildcard has only listed.
A statement over the live data of many shards that outlasts their flushes does fail, with a message that says so. Charging its memtables to the writes' share would have let a query stall ingest.

A lease of 15 s frees the snapshots of a dead coordinator. Each read names the ordinal of a shard's first one, because a delayed request could otherwise take a new snapshot in place of an expired one, unnoticed.

**Shards that appear between reads.** Each read planned its own shards. While farms grew, 27 of 2,225 statements on three processes then had a turbine in one column and not in the other.
Now the first read visits the shards of all the statement's selectors, and later reads keep to those: 0 of 2,528. A restart would have ended long exports, and holding every shard would have made a farm's panel depend on the whole cluster.
