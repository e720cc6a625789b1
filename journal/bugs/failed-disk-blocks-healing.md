# Failed disks and two dead voters blocked removal and healing

**Found by** an independent model's reproductions on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| `node remove` of a node with a failed disk never ended | Other moves waited for it to sync the membership. Only an unreachable voter superseded a move | A node that reports a disk failure counts as lost after the heal delay, or once it is to leave |
| Healing chose a spare with a failed disk again and again | A failed creation left no trace | Such nodes are no targets, and one that fails to create a replica is avoided for a while |
| Two dead voters of five were never removed | A removal from five needs all four others | The planner replaces one first. Five of six remain, of which four suffice |

The rule for removing a voter is unchanged. Weakening it would let old disks of removed replicas elect a leader.

**Cost.** A node whose disk stays full for the heal delay gives up all replicas that other nodes can hold. Two dead voters of five need a spare node.

**Tests.** `TestRemovalThatKeepsAFailedVoterIsSuperseded`, `TestFailedDiskIsHealedAroundAndReceivesNoReplica`, `TestTwoLostVotersOfFiveAreReplacedBeforeTheGroupShrinks`.

**A move outlived a forced recovery.** The log of an overloaded fault run showed a shard with one voter whose worker kept inspecting the lost target of its former move. That lasts up to a minute.
A new epoch now cancels the move: `TestForcedRecoveryCancelsTheMove`.

**A replica that could not be dropped from a failed disk was reported as a move without progress.** The move was complete. That failure no longer counts; the status names the disk, and the drop is still repeated,
because it frees a full one (`TestOrphanOnAFailedDiskIsNoStalledMove`).
