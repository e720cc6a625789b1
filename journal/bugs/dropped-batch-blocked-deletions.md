# A batch that both followers dropped blocked deletions

**Found by** an independent model's test on real processes. It was a regression of [the fix for a burst beside a dead node](burst-beside-a-dead-node.md), and in no release.

**Symptom.** Another program filled two of three disks while a batch of 500 KB was in flight. With all nodes running, `delete` failed until space was freed by other means.

**Cause.** Both followers dropped the batch, although their ballast could hold it. The leader paused both without a timeout, and the deletion waited for that batch.

**Fix.** The leader waits only while a majority, failed voters included, may still store the batch. Otherwise [an election truncates the batch](override-of-the-disk-limit-filled-a-disk.md).

**Test.** `TestBatchThatBothFollowersDropBlocksNoDeletion`.

**First attempt.** The leader overrode the limit, by a flag of the append (62c6b691). Failed runs on three processes, with ext4 loop disks of 40, 64 and 40 MiB, one shard, and 12 clients with batches of up to 8 MB:

| Load | Without the limit | With the limit | With the override |
|---|---|---|---|
| A burst alone, which had the same symptom | 0 of 16 | 5 of 16 | 0 of 20 |
| The same while each node stalls for 3 s: the deletion fails or times out | 1 of 15 | 7 of 12 | 2 of 25 |
| The same: the deletion works, but the cluster stays degraded | 3 of 15 | Not counted | 4 of 25 |

The cause of the two failed deletions with stalls was not examined. The override was removed, because the batch could then fill a follower's disk.
