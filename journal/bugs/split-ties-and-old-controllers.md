# A split's tie went by the clock, and an old disk's controller could continue the present map

**Found by** a model's review of the journal and the code. Neither was reproduced on real processes.

**The tie.** If both sides left the shared timeline at one version, and both or neither had moved the metadata group, the later start time was stale. A wrong clock could stop the present side.
Old disks resume only through a poll, so a timeline now records that its controller had polled and followed no leader since. That decides before the clock.

**The symmetric tie.** If both or neither did, the clock still decided. Now both sides stop, and name a remedy that keeps one. The usual advice to empty a stale directory would have destroyed both.
A stopped node normally shows the map that outranks it, which would have stopped only the side that was greeted first; in a tie it shows its own.
The cost is an outage until an operator chooses. An earlier release still goes by the clock. `TestSymmetricSplitStopsBothSides` and `TestForkWithoutEvidenceIsATie`.

**The controller.** One that old disks had elected took the cached map, even if that was newer than its own log, and wrote a successor that the present cluster accepted.
It now refuses a newer map whose metadata group is not its own membership, unless it starts an epoch. With the same voters, no second group can be running.

**Two forced recoveries of the metadata group** that knew nothing of each other were a tie too. The command now tells every reachable node the epoch first, so the second exceeds it.

**Tests.** `TestTieOfASplitIgnoresTheClocks`, `TestControllerContinuesNoMapOfAnotherMembership`, `TestEveryReachableNodeRemembersTheEpochOfTheMetadataGroup`, and the Spin variant `BREAK_TIES_BY_CLOCK`.

**The rule of the resumed side was removed.** An independent model's test on real processes showed that the flag is sampled and can be missed, so that only the present side stopped. Such a split is now a tie.
It also showed that `status` was diagnosed before the tie was known, and advised emptying both sides; the unit test had diagnosed it again itself.

**On real processes,** a model copied the disks of three stopped founders, added one or three nodes, paused those, and rebooted the founders on the copies.

| Case | Before | Now |
|---|---|---|
| The metadata group's preferred leader starts on time, or 4 s late | Both sides stop | The same |
| A node joins the old side, and a drain moves its metadata group | **Only the present side stopped**, and `status` advised emptying it | Both stop |
| The old side runs 0.4.0, and the present one has format 5 | **Neither stopped:** 0.4.0 refused every hello for its format version | The old side stops, or both |
| The remedy of `status`, with the emptied seeds started first | **They created a new, empty cluster**, and the kept nodes exited | The remedy names `--seeds`. After it and a forced recovery, all acknowledged values were read |

**Causes.** A moved metadata group was taken for proof of the present side, but either side can move it, and a new preferred leader counted as a move.
A present side that has not moved it can only be missed through nodes that the old map lacks or lists as dead. So a side that has admitted such a node never loses at equal versions.
Hellos now state format 1. A peer of an earlier release decides a tie by the clock, so it is shown the earliest start time and a moved group.

**Rejected.** Making every split at equal versions a tie stops the present side after the commonest way of copying disks. Passing a tie on to every node lets one lagging node stop a side that has won.
With three sides, each pair is judged when it meets, and a stopped node passes on the other's map. That was not run.

**Cost.** If the old side has admitted a node too, an operator now has to choose. A present side that runs only 0.4.0 does not state its admissions.

**Tests.** `TestForkWithoutEvidenceIsATie`, `TestOpenCallReachesANodeOfAnEarlierRelease`.

**Two faults of that fix,** found by an independent model on real processes. A node that joined in the one version that no longer decides a split was overlooked, so only the present side stopped.
And 0.4.0 and this release reached opposite verdicts on a lead of one version, so that neither side stopped.

Recording admissions was a heuristic, and was removed. A move now decides only against a side whose nodes are all voters of the metadata group. Had that side been the present one, the old disks could not have ended their poll without each of its nodes, short of a wrong vouch.
An earlier release does not state that, so it is a tie unless the versions decide. The cost is more ties, in clusters with further nodes whose sides are within one version of each other.

**Two forced recoveries** of the metadata group from different versions counted as a fork, a lead of the same tester. Maps are now compared below the parent versions of both (`TestForcedRecoveriesFromDifferentVersionsAreNoFork`).
