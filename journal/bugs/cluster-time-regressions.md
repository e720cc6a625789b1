# Four regressions from the cluster's time

**Found by** an independent model's test of [the fix for one wrong clock](one-wrong-clock.md), on real processes with shifted clocks.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a start with a clock 2 hours behind, 8 of 24 reused batch IDs got 204 | The correction looked like 2 hours of age to the table of recent IDs | That table and the window cache use the monotonic clock | `TestCorrectionOfTheTimeKeepsRecentBatchIDs` |
| At a node with a wrong clock, `end=now` missed acknowledged writes, and lines without a timestamp changed their order | Peers sent whole seconds, and the first reading's error stayed | The reply also has nanoseconds, which 0.6.0 ignores. A later lower bound replaces the previous one | `TestReplyHasOptionalNanoseconds`, `TestCorrectedTimeFollowsTheReadingWithTheLeastLatency` |
| A clock 2 hours behind uploaded the newest segments despite `--after 30d` | Every flush time in the future was due | Such a segment takes the age of the next one with a plausible time | `TestSegmentWithAFutureFlushTimeIsUploadedWithItsSuccessor` |
| On two nodes, a clock a year ahead kept the replaced objects of all shards, also after its correction | The upper bound is stored in names and listings | The leader limits a future upload time to the time at which it detects it | `TestGracePeriodStartsWhenAFutureUploadTimeIsDetected`, `TestTemporaryBackwardStepShortensNoGracePeriod` |

The same model found by reading that a future upload time let a later copy of the cluster take a list without disk IDs for its own. Such a time now proves nothing while it is in the future (`TestFutureUploadTimeDoesNotProveOwnershipOfAList`).

**Rejected.** Storing the leader's own time while the bounds differ: a leader that is behind would shorten grace periods. Pausing uploads then: one wrong clock of two would stop tiering.

**Cost.** 8 bytes per reading of a clock, and one pass over the listings per collection. The limits are in memory, so a new leader starts those grace periods again. A segment with a future flush time stays local until a later one is due.

**Still open.**

- A list that was published under a future bound keeps its objects until that time, if its publisher restarts or loses the leadership before it renews the list (`TestKnownIssueListWithAFutureExpiryKeepsObjects`). So does the name of an upload that was never listed. A name has only the expiry, so a wrong clock cannot be told from a copy's long grace period.
- A corrected time is early by the least latency of a reply, or by up to 1 s beside nodes of release 0.6.0.
- From reading: a node that starts with a clock over 10 minutes ahead opens its replicas before the correction, and then loads no recent batch IDs from their segments.
