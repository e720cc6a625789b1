# A batch that both followers dropped blocked deletions

**Found by** an independent model's test on real processes. It was a regression of [the fix for a burst beside a dead node](burst-beside-a-dead-node.md), and in no release.

**Symptom.** Another program filled two of three disks while a batch of 500 KB was in flight. With all nodes running, `delete` failed until space was freed by other means.

**Cause.** Both followers dropped the batch, although their ballast could hold it. The leader paused both without a timeout, and the deletion waited for that batch.

**Fix.** The leader waits only while a majority, failed voters included, may still store the batch. Otherwise it [overrides the limit](../disk-space.md#a-follower-drops-the-batches-that-it-cannot-flush). That costs one comparison per sent append, which was not timed.

**Test.** `TestBatchThatBothFollowersDropBlocksNoDeletion`.
