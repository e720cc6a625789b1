# An uncommitted map update decided a split, or caused one

**Found by** an independent model's test on real processes.

**Symptoms.** One disk ended in a map update that had not committed, and that the next controller had discarded.

| Then | Result |
|---|---|
| The founders returned on copies of those disks | The present cluster stopped as stale, and the old side served 24 of 72 acknowledged readings |
| That node was the survivor of a forced recovery of the metadata group | Every node stopped as stale, without any old disk, and again after each restart |

In both cases `status` advised emptying the only nodes with the data.

**Cause.** The side that left the shared timeline at the lower version counted as stale. A new controller commits whatever its log ends in, so one side can extend that timeline by a version that never existed on the other.
Retries after an unknown outcome can make that several versions.

**Fix.** Each map names its committed base version, and each timeline keeps the base of the map that it continued. Only a side that lacks that version is stale for it; otherwise the rules for a tie apply.
A controller whose log has forked from its cached map continues the cached one. After a forced recovery the logged map is not published, and the new epoch branches off at its base.

**Failed attempt.** Lowering the parent version of every forced recovery hid a real split: the old side's first map, recovered by force, then replaced the present one. `TestStaleSideOfAForkIsFound` showed it. A cached map is committed, so it now keeps its version.

**During an upgrade,** another independent model showed that a survivor on 0.4.0 still stops every node. That code cannot be changed, so an upgraded node refuses the confirmation while such a survivor's log is not known to be committed
(`TestMetadataSurvivorOfAnEarlierReleaseNeedsACommittedLog`). A confirmation that a 0.4.0 node serves is not checked.

**Cost.** A present side that is one version ahead, and has not moved its metadata group, now ties. Maps from earlier releases have no base version, and are taken to have skipped none.

**Tests.** `TestForcedRecoveryOfADiscardedUpdateIsNoSplit`, `TestStaleSideOfAForkIsFound`, `TestForkWithoutEvidenceIsATie`, and the Spin variant `TRUST_LAST_VERSION`.
