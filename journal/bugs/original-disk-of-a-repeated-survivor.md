# The original disk of a replica that survives two forced recoveries

**Found by** a model's fault test on real processes, during the fix of [omitted added shards](second-forced-recovery-omits-added-shards.md).

**How it showed.** A replica survived a forced recovery, and then a second one on an empty disk, under the same ID. Its original disk returned, and was still a member, with committed entries of another history.
The leader repeated a rejected probe without end, and `status` advised to wait for a catch-up. By reading, an append that spans the replica's commit index would have joined the two histories.

**Cause.** A follower compared a leader's positions with its committed entries only if those were of the leader's epoch, and only above its segments.

**Fix.** It compares them in any epoch. Within its segments, a position of a later epoch than their last entry is a contradiction too. The replica then stops as `diverged`, which runbook 6 resolves.
The check has as many comparisons per message as before.

**That left a gap.** If the leader has only segments for the index at which the original disk ends, no message states a term for it, and the follower appended those segments to its own history.
A model's fault test showed that one forced recovery on an older copy suffices: the original disk then led, `status` was healthy, and a leader read returned 0 of 1,002,000 acknowledged readings, in 3 of 3 runs and also on 0.6.0.

**Second fix.** A member with committed entries stops as `diverged` where it would adopt a term of a later epoch, from its poll or from a message. It keeps its term, so it stops again after a restart. The cost is one comparison per message.

| Replica | Why it does not stop |
|---|---|
| The survivor | It raises its own term. If a restart cancels the recovery, no peer has heard of the epoch |
| A member that the recovery removed | Its poll never ends, and no leader addresses it |
| A new replica, or the survivor on an empty disk | It has the new term on disk before its first entry or segment, also if 0.6.0 wrote it |
| A new replica that has lost its WAL, and whose segments end before the recovery | Its term comes from segments that do not name it as a member. This is known only until the next restart |
| A restored replica | Restored entries are of epoch 0, like the cluster that they start |

| Option (reasoning) | Why not |
|---|---|
| A survivor gets a new replica ID | A node refuses to drop a member, and a survivor with data would need a rename that is safe against crashes |
| A segment states the term before its first entry | A change of the stored format, and merged segments start earlier than the follower's end |
| Refuse only segments, if the log is of an earlier epoch and names the replica | That also describes the survivor on an empty disk after its first segment |

**What it costs.** A harmless copy of the survivor's disk from before the recovery stops too, and needs an operator. So does a survivor that loses its WAL before its first segment of the new epoch.
A simulation scenario expected such a copy to catch up. It now expects the stop, and a copy from just after the recovery's commit covers the removal of rollups; that one fails without the removal.

**Not detected,** by reading: a disk that 0.6.0 has already run in the new epoch, and the original disk of a learner that had not yet received its own addition, if it also lacks its WAL.

**Tests.** `TestOriginalDiskOfARepeatedSurvivorStopsAsDiverged`, `TestOriginalDiskOfASurvivorRefusesSegments`, `TestCatchUpThroughAnEarlierEpochDoesNotDiverge`, `TestDiskFromBeforeAForcedRecoveryStopsUntilItIsEmptied`.
