# A dropped batch blocks deletions where no election truncates it (open)

**Found by** an independent model's test, on real processes, of [the election that replaced the override](override-of-the-disk-limit-filled-a-disk.md) (ca4b97c9). In its 123 trials, no acknowledged batch was lost and no rejected one was stored.

**Symptom.** With all nodes running, a shard commits nothing, and `delete` times out behind a batch that followers have dropped for lack of space.

| Case | Election | Override (5d66cce1) | 0.6.0 | What ends it |
|---|---|---|---|---|
| 1. One of the two full followers has rebooted | Fails 4 of 4 | Passes | Passes | `node vouch`, or free space on that node. After a restart of the leader, leader reads fail too |
| 2. A move promotes its learner behind the batch | Fails 4 of 4, with batches of 5, 7 and 12 MB | Passes at 5 and 7 MB, fails at 12 | Passes at 5 and 7 MB, fails at 12 | Free space on the follower that stays, but no restart of the leader |
| 3. The other follower's download does not fit | Fails | Fails | Fails | A restart of the leader |

Case 1 is thus a regression against 0.6.0, and case 2 is one for the smaller batches. In case 1, `status` recommends `delete` and waiting, and neither helps.
In case 2, the passes of 0.6.0 and the remedy are from a later repetition, with one run per size. There the election failed at 7 and 12 MB, but the batch of 5 MB was committed in both of two runs.

**Causes and proposed fixes.** No fix was built, because the release was frozen.

| Case | Cause | Proposed fix |
|---|---|---|
| 1 | The follower recovers until it has the leader's last entry, which it drops. It grants no vote meanwhile, so `canWinWithoutLeader` is false | The leader steps down and truncates its own term's uncommitted batch, so that a new poll lowers the recovery's floor. That needs a safety argument |
| 2 | The promoted learner has the batch, so `canWinWithoutLeader` finds no quorum of the joint membership | Refuse a promotion while a voter states `diskOverflowing` |
| 3 | The follower is above `DiskExhausted`, so `canMajorityStoreBatch` counts it, although it never receives the batch | Omit a follower whose download has failed for lack of space |

**Why the election stays.** These trials had a burst and one power loss of a small node, on ext4 loop disks of 40, 200 and 40 MiB:

| Build | Passed | Deletion blocked | Unhealthy after the deletion |
|---|---|---|---|
| Election | 16 | 14 | 0 |
| Override | 15 | 3 | 16 |
| Election, and the override only while a follower recovers | 15 | 1 | 11 |

All three fail about equally often here, and the election blocks the most deletions. But the override [fills a disk](override-of-the-disk-limit-filled-a-disk.md) that no deletion frees, even without a fault.
The election keeps the space for a deletion, and cases 1 and 3 end without a larger disk. The combination brings the override's failure back, so it was rejected.

**Tests.** Each case has a control that commits, and checks its cause:
`TestKnownIssueDroppedBatchBesideARebootedFollowerBlocksADeletion`, `TestKnownIssueDroppedBatchDuringAMoveBlocksADeletion` and `TestKnownIssueDroppedBatchBesideAFailingDownloadBlocksADeletion`.
They script the consensus protocol alone: a small entry represents the deletion, and a segment that is never installed represents the download.

The same model found that the tests of full disks passed without any one of the election's three guards. Each of these fails without its guard:

| Guard | Test |
|---|---|
| No majority can store the batch | `TestDroppedBatchCausesNoElectionWhileAMajorityCanStoreIt` |
| The follower can win | `TestDroppedBatchCausesNoElectionThatTheFollowerCannotWin` |
| An election timeout has passed | `TestDroppedBatchCausesAnElectionOnlyAfterTheElectionTimeout` |
