# Reboots beside a dead peer, and a learner that dropped itself

**Found by** earlier runs of the history checker and the simulation. `internal/consensus/known_issues_test.go` shows the three in the table. Their counterexamples are reasoned, and no change was built for them.

| Case | Why the wait stays |
|---|---|
| An unclean reboot beside a dead peer | A and B commit without C. A dies, and B returns on an earlier copy of its disk. B and C then see exactly what they see after a plain reboot of B with A dead, so any rule that proceeds loses the write |
| A clean reboot, if the survivor is silent for 1.2 s | The token must be on the holder's disk. Without it this is the first case. A longer wait only moves the limit, and delays every stop of a whole cluster. A survivor that is slow but sends other messages now gets the time that the stop has |
| One lost disk, and an abandoned copy of another | Peers record the copy's lineage before it promises anything, and cannot tell later whether it did: the leader that it acknowledged may be the lost disk. `node vouch NAME` ends the wait |

**A token without an answer** was designed: the peer holds a hash of the token from the start, and the owner writes the value at its stop. Every later start must still void it at that peer first (Spin's `WITNESS_SKIPS_HOLDER`),
and an owner that has heard from nobody cannot know which peer is alive. After a wrong guess, even a restart with a valid witness would need a forced recovery.

**A new learner** that rebooted beside a dead peer kept its node unready, and the churn test excused that. It now ends its poll with the present leader and a trusted majority, after any kind of reboot, and the excuse is gone.
A majority alone is unsafe: a silent leader may have promoted the learner, and after a removal would commit on an acknowledgment that the learner has forgotten.
The membership model has the rule. Tests: `TestCleanRebootOfANewLearnerBesideADeadPeer`, `TestLearnerAwaitsASilentLeader`.

**A learner that drops itself for a predecessor** (seed 4114254) no longer stalls a move. Since recoveries read the placement, a replica that the map lists has no successor, whether the predecessor was a founder or not:
`TestPlacedLearnerIsNotReplacedByItsPredecessor`. By reading, one that read the map before its move was recorded may still drop itself; the controller's next inspection then cancels the move, and plans another.
