# Two suspected directory bugs that were not confirmed

Both come from an independent model's review.

## `recordMarked` takes the maxima of the count and the epoch independently

A read could miss a shard if the table combined a count of 3 from an earlier shard epoch with a count of 2 from a later one. This was checked by reading, not by a run. That pair cannot arise:

- The first shard accepts markers only in their own epoch (`checkEpoch`), and a mark is reported only after its commit. So the third shard was listed before the forced recovery.
- A lookup reads the shard epochs before it confirms its leadership and reads the table, and a list only grows. So every mark of the later epoch has a count of at least 3.
- A mark of another directory epoch is ignored, and a forced recovery of the metadata group starts a new one.

The maxima therefore equal the newest mark, in any order of the reports. The exception is a majority of given-up nodes that still commits in the earlier epoch, which the operator must have stopped.

## Continuous deletions might keep a rebuild from ending

An attempt fails only if a shard drops a turbine between the rise of its epoch and the read of its catalog, and is then repeated. Three nodes with 4 shards and 20,000 turbines ran for 40 s, with one turbine per deletion:

| Deleting clients | Deletions | Rebuilds, all successful | Repeated attempts | Longest time from the start of a rebuild to a new turbine's write |
|---|---|---|---|---|
| 1 | 2,016 | 32 | 1 | 0.5 s |
| 8 | 6,569 | 29 | 11 | 0.9 s |

More shards, or slower disks, make an overlap likelier and were not measured.
