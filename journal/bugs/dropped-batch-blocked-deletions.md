# A batch that both followers dropped blocked deletions

**Found by** an independent model's test on real processes. It was a regression of [the fix for a burst beside a dead node](burst-beside-a-dead-node.md), and in no release.

**Symptom.** Another program filled two of three disks while a batch of 500 KB was in flight. With all nodes running, `delete` failed until space was freed by other means.

**Cause.** Both followers dropped the batch, although their ballast could hold it. The leader paused both without a timeout, and the deletion waited for that batch.

**Fix.** The leader waits only while a majority, failed voters included, may still store the batch. Otherwise it [overrides the limit](../disk-space.md#a-follower-drops-the-batches-that-it-cannot-flush). That costs one comparison per sent append, which was not timed.

**Test.** `TestBatchThatBothFollowersDropBlocksNoDeletion`.

**Result.** Failed runs on three processes, with ext4 loop disks of 40, 64 and 40 MiB, one shard, and 12 clients with batches of up to 8 MB:

| Load | Without the limit | With the limit | With the override |
|---|---|---|---|
| A burst alone, which had the same symptom | 0 of 16 | 5 of 16 | 0 of 20 |
| The same while each node stalls for 3 s: the deletion fails or times out | 1 of 15 | 7 of 12 | 2 of 25 |
| The same: the deletion works, but the cluster stays degraded | 3 of 15 | Not counted | 4 of 25 |

**What remains.** An overriding append is not limited to what the log can hold. A batch of 4 MB that exceeds the ballast of both followers makes their log writes fail, and blocks deletions as it did without the limit.
The cause of the two failed deletions with stalls was not examined. Not tried: the leader steps down, so that the followers truncate the batch. A restart of the leader ended 7 of 7 blockages before the override.
