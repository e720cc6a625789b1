# Two lost disks of four voters lost acknowledged entries silently

**Found by** an independent model's review of joint memberships, and confirmed by a deterministic test.

**How it showed.** A and D committed the removal of C from {A, B, C, D}, and a later entry, without B. Both then lost their disks. The group elected a leader without that entry, and did not wait for the operator.
It happened with four plain voters as well as in a joint membership, and also if B held the removal without knowing that it had committed.

**Cause.** `IsMajorityLost` counted lost disks only in the newest membership that was known to be committed. There they were two of four, while they were two of the three actual voters.

**Fix.** It also counts them in the membership of the newest reported log, and in each one that a removal can make of that (`canCommitWithOnly`). One step suffices: a second one needs the first to commit.
Counting from the committed membership instead would stop a group for the disk of a removed replica and one other, although a report shows the removal.

**Cost.** Two lost disks of four voters now need a forced recovery even if no removal had begun, since the other disks cannot show that. The outgoing and incoming voters of a joint membership, which usually share a zone, still rebuild by themselves.
Only a polling replica runs the check. The Spin model of memberships allows one lost member at a time, and so does not reach this case.

**Tests.** `TestLossOfTheMajorityAfterARemovalWaitsForTheOperator`, `TestLostDiskOfAReportedRemovalIsNoSecondLoss`.
