# Adding shards to a running cluster

## Problem

The shard count was fixed, so a doubled fleet needed an export and an import. It was also three things at once: the hash modulus, the size of arrays, and the meaning of "all shards".
A model's review of the first design found two faults. A changed modulus applies a retry twice, and a node with an old map omits an added shard from reads, deletions, backups and rebuilds.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When do reads include a new shard? | After its first election (*pending*, then *active*) | At once: every fleet-wide read would wait for the elections, and fail for as long as one founder is down |
| How does a group start? | Three founders, as in a new cluster, whose replicas start as recovering. Only in a pending shard does a missing replica not count as lost | One founder and two moves. It reuses the moves, but has a single copy for a while, and takes two moves per shard |
| How does the directory start to use it? | One record in the table, after every shard has logged the count | A rebuild, which needs no new record. It raises the epoch, so one batch per node may get 503, and every cache is emptied |
| Where does a shard keep the count? | In markers, which segments, transfers and backups already carry. They are the count's binary prefixes, so the greatest takes 15 lookups | A new log command with a footer field; a marker per count, which is quadratic |
| How does a read state its count? | As a condition on the shard 2³² − 1, which 0.5.0 ignores | A new field: a node that still believes in format 5 could not send it |
| And a deletion? | In its nonce, checked in the step that appends | A linearizable read before it, which needs the metadata group or a further call |
| The client of 0.5.0 | Keeps the old `shard_count` and hash, and gets 503 for a route to an added shard | Telling it the new count, with which it would misroute hashed sources. Assigning its new turbines to the old shards, which would silently defeat the addition |
| A repeated command | The request states the present count, besides the precondition | The precondition alone, which a second run of the command renews |

Founding replicas are opened one at a time, outside the Host's mutex, since each takes several syncs.

New groups now avoid a shard that has had no leader for 5 s. Among equal shards a dead one got only its share of the new farms, but a single added shard stays the least loaded, and would have got all.
The limit of a quarter of the shards keeps a partial start of the cluster from skewing the whole fleet for good.

## What failed

- The directory's simulation deleted without nonces. With added shards, 2 of 60 seeds then read a deleted turbine: the directory was down, and the fallback to "all shards" used an old count.
  The product sends such a deletion only from a node that still believes in format 5. A shard with a logged count now refuses it, and the simulation uses nonces.
- An adopted shard without a reported replica first got its absent member on a node of the metadata group's old list. A test with real processes found that node lost, so no forced recovery could run. The model had no forced recovery.
- A retry inside a long export carried the count's condition, so an addition would have ended the export. The condition is now dropped once a page has been delivered.

## Measurements

120 shards grew to 240 under 4 M readings/s, on three nodes that shared four cores with the generator. The machine's load average was above 100.

| Run | Dashboards | Duration of the command | Worst acknowledgment during it | In the measured 25 s | Failed requests in those |
|---|---|---|---|---|---|
| 1 | 0 | 1.7 s | 74 ms | 113 ms | 0 |
| 2 | 200 | 1.7 s | 145 ms | 145 ms | 0 |
| 3 | 200 | 3.1 s | 162 ms | 162 ms | 0 |

Run 2 had 1,346 attempts with 503 in seconds 3 to 6 of the warm-up, 17 s before the command. In run 1, founding 360 replicas took about 3 CPU seconds in all.
Only run 1 ended with the data check, which found no mismatch. Separate machines were not measured.
