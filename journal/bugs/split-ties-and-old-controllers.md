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

**Tests.** `TestTieOfASplitIgnoresWhichSideResumedFromDisks`, `TestControllerContinuesNoMapOfAnotherMembership`, `TestEveryReachableNodeRemembersTheEpochOfTheMetadataGroup`, and the Spin variant `BREAK_TIES_BY_CLOCK`.

**The rule of the resumed side was removed.** An independent model's test on real processes showed that the flag is sampled and can be missed, so that only the present side stopped. Such a split is now a tie.
It also showed that `status` was diagnosed before the tie was known, and advised emptying both sides; the unit test had diagnosed it again itself.
