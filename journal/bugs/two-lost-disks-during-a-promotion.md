# Two lost disks during the promotion of a third voter lost acknowledged entries silently

**Found by** an independent model's fault tests on real processes. Release 0.6.0 has it too.

**How it showed.** A shard regrew after a forced recovery. B of the voters {A, B} crashed while C was a learner. A and C committed the promotion, acknowledged writes, and then started on empty directories.
The shard elected a leader by itself, leader reads lacked those writes, and `node force-recovery` did not list it.

**Cause.** B reported the voters {A, B} and the learner C, so `IsMajorityLost` counted one lost voter of two. The [fix for four voters](two-lost-disks-of-four-voters.md) considered a next removal, but no next promotion.

**Fix.** `canCommitWithOnly` also tests the voters together with each learner. Only two voters need that:

| Promotion | Why it was safe |
|---|---|
| One voter to two | Every quorum includes the sole voter, whose loss already is a lost majority |
| Three to four, plain or joint | Every quorum includes two of the three voters |
| Four to five | Every quorum includes two of the four voters, which a removal already makes a majority |
| Beside a joint membership | That membership first ends, by an entry that three of its four voters hold |

A new learner is in term 0 on an intact disk. If it counted as lost, one lost disk of two voters would need an operator. So term 0 is evidence only against a voter, in two places:
in a report, and at the end of the replica's own poll, where a learner that had rebooted before the leader's first message recorded a proven loss. A test showed that second case after the first was fixed.
An emptied learner still counts, because its node records the loss when it creates the replica again.

**Cost.** The lost disks of one of two voters and of their learner need a forced recovery even if no promotion had begun, since the other voter cannot show that. Only a recovering replica runs the checks.

**Tests.** `TestLossOfTheMajorityAfterAPromotionWaitsForTheOperator`, `TestNewLearnerIsNoSecondLostDisk`, `TestOneLostDiskBesideALearnerIsRebuilt`.

## Open: the learner returns on a copy from before its first entry

If C starts on such a copy without its witness, and A on an empty disk, B is elected without the writes of A and C. `TestKnownIssueEmptyDiskBesideAnOldDiskOfALearnerLosesEntries` shows that.
It also asserts that all three disks equal those of a harmless history: no message has reached C, C reboots, and only A loses its disk. So no rule of the recovery can tell the two apart.

| Option | Why not |
|---|---|
| A recovering learner in term 0 counts as lost | The harmless history, with one lost disk, then needs a forced recovery. `TestNewLearnerIsNoSecondLostDisk` requires the opposite |
| The promotion commits only once B has it too (reasoning) | A new commit rule. A shard would then stay unavailable beside a dead B, although A and C are a majority |
| The learner syncs a term before it is added (reasoning) | The copy is then in that term, and looks as harmless as before |

None of them covers a copy that is one entry newer. That is the [general limit](undetectable-old-disks.md) of an empty disk beside an old one without its witness, which three settled voters have too.
