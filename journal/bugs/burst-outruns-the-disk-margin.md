# A burst of batches filled disks beyond the reserve

**Found by** an independent model's script on real processes, with loop disks of 96 MiB.

**Symptom.** Flushes or the write-ahead log failed with `ENOSPC`. A deletion then freed nothing, and a backup failed.

**Cause.** Leaders accepted batches by the last measurement of the volumes, whatever their size. They also resumed a paused follower as soon as any commit was slow,
and took the empty response of a follower behind a congested link for a report of ample space.

**Fix.** [Batches reserve their space](../disk-space.md#batches-reserve-their-space) on a majority before they are accepted.

**Tests.** `TestBurstLeavesTheSpaceForABackupAndADeletion`, `TestBurstDoesNotFillTheDiskOfAMinority`, `TestBatchBeyondTheCreditsBlocksNoSmallerOne`, `TestLeaderWithoutSpaceForABatchHandsOver`,
`TestSlowCommitSendsNoBatchToAnExhaustedFollower`, `TestResponseToCongestionKeepsAnExhaustedFollowerPaused`.
