# Reboots beside a dead peer, and a learner that dropped itself

**Found by** earlier runs of the history checker and the simulation. Only the last is settled; `internal/consensus/known_issues_test.go` shows the others. They were examined by reasoning, and no change was tried.

| Case | Why the wait stays |
|---|---|
| An unclean reboot beside a dead peer | A and B commit without C. A dies, and B returns on an earlier copy of its disk. B and C then see exactly what they see after a plain reboot of B with A dead, so any rule that proceeds loses the write |
| A clean reboot, if the survivor takes over 1.2 s to answer | The token must be on the holder's disk. Without it this is the first case. A longer wait only moves the limit, and delays every stop of a whole cluster |
| A clean reboot of a new learner whose log does not name it | It knows no voter to leave a token with. It blocks no commit, and its move is canceled as stalled. A token for it would need new rules in the model |
| One lost disk, and an abandoned copy of another | Peers record the copy's lineage before it promises anything, and cannot tell later whether it did: the leader that it acknowledged may be the lost disk. `node vouch NAME` ends the wait |

**A learner that drops itself for a predecessor** (seed 4114254) no longer stalls a move. Since recoveries read the placement, a replica that the map lists has no successor, whether the predecessor was a founder or not:
`TestPlacedLearnerIsNotReplacedByItsPredecessor`. By reading, one that read the map before its move was recorded may still drop itself; the controller's next inspection then cancels the move, and plans another.
