# Losses that no rule can detect

Recorded from a model's review of the manual. These are arguments; no change was tried. `TestWriteSurvivesOneOldDiskButNotTwo` and `TestVouchWithoutContraryEvidenceIsTrusted` show the first two.

| Case | The execution that looks the same |
|---|---|
| A and B commit a write without C. Both return on earlier copies, after a reboot | All three lost power before the write. Every disk and message is equal, and that cluster must resume |
| The operator vouches for an old copy, after a reboot and beside a dead peer | The same with a current disk, which is what vouching is for |
| Machines are restored from snapshots with their memory | They were paused since the snapshot. With one such machine, its peers' records of lineages have not changed either |
| All nodes of an old map return on old disks, and no later node reaches them | The cluster never grew |

Each needs evidence from outside the nodes, such as a counter in hardware. What is left is to limit the damage: later writes keep their series (the name checksum), and a split stops when its sides meet.

**The argument was too broad.** A second review found evidence that was ignored, and a test showed each case.

| Evidence | Before | Test |
|---|---|---|
| C has voted for A in a term, or heard a commit from A, that A's disk lacks. B is empty | Only B counted as lost, and the shard resumed without A's and B's last write | `TestThirdReplicaProvesASecondLostDisk` |
| The same with B dead, and a vouch for A | Accepted | `TestReportOverridesAWrongVouch` |
| A has reported a commit that B and C lack, and died | A vouch for B was accepted | `TestVouchIsRefusedIfAMajorityLacksAReportedCommit` |

Reports now carry the first kind, in flags that earlier releases ignore. The first attempt told only A, so B could end its poll with A's earlier report; now every poller compares all reports.
A longer log or a higher term on C alone shows that one of A and B is old, which the fault model allows, so that must still resume. In the two known issues, C has taken no part since the copies were made.

**A regression,** found by an independent model on real processes: a later report counted against an earlier one, whose sender had advanced since. A later report now counts only for 1.8 s, in which the suspect is polled again (`TestOutdatedReportProvesNoLoss`).
So B still missed the evidence if A reported before C did, and then stayed silent.

**Three leads from a model's review,** each tried with a scripted test.

| Lead | Result | Test |
|---|---|---|
| That late evidence | Reproduced. Evidence now carries a byte of the lineage under which it arose. Under another lineage than the report's, it is older than the report and never expires | `TestLateEvidenceProvesTheLossOfASilentReplica` |
| `ErrLacksCommit` is checked only at the vouch | Reproduced: a second vouch before C's report made B forget the commit that A had reported, and C won. A vouch now lowers the floor to that commit, and no further. That costs a true vouch nothing but follower reads until a leader exists | `TestVouchedReplicaKeepsAReportedCommit`, `TestVouchedReplicaElectsTheHolderOfAReportedCommit` |
| A learner on an old disk around its promotion | No bug in 90 combinations of copy, loss, reporters and voters. The short poll needs the present leader's report, which shows any promotion that can commit. The Spin model has the rule too | `TestLearnerOnAnOldDiskElectsNoLogWithoutACommit` |

**A vote's lineage** was at first not stored, and the voter's present record stood in. If C's only evidence was its vote, and A had polled C but died before it reported to B again, B missed it.
Two attributes of the hard state now hold the vote's term and lineage, about 20 bytes (`TestLateEvidenceProvesTheLossOfASilentReplica`). The term is there because 0.5.0 keeps unknown attributes across later votes.

**What remains.** Before format 7, B misses the evidence if two [fingerprints collide](vouch-reports-good-disks-as-old.md). The neighboring history, in which C never voted, stays undetectable.
Awaiting A's next report in that case is the regression above. 
**A learner beside an even number of voters** at first awaited all of them, because it and half of the voters are a majority. That was too cautious. Only a log that promotes the learner counts its vote.
The present leader's log does not, and a later leader's promotion follows the reports, so such a log lacks the present leader's commit. It needs a voter that has that commit, whatever the learner votes
(`TestLearnerOfFourVotersRecoversBesideADeadOne`, `TestForgottenVoteOfALearnerOfFourVotersElectsNoOldLog`).
Spin found no violation in 21 million states of `REPLICA_COUNT=5 MAX_TERM=2 MAX_ENTRIES=7 MIN_VOTERS=3 CANCELS=0 SLOW_ELECTIONS=1`, but that search was stopped before its end.

**Reclassified, not fixed:** an unclean reboot beside a dead peer, and an abandoned copy beside a lost disk. Each has the disks and messages of a history in which resuming loses an acknowledged write.
