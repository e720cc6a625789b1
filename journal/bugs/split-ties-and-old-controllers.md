# A split's tie went by the clock, and an old disk's controller could continue the present map

**Found by** a model's review of the journal and the code. Neither was reproduced on real processes.

**The tie.** If both sides left the shared timeline at one version, and both or neither had moved the metadata group, the later start time was stale. A wrong clock could stop the present side.
Old disks resume only through a poll, so a timeline now records that its controller had polled and followed no leader since. That decides before the clock.

**What remains.** If both or neither did, as after a power loss of the present side at exactly that version, the maps are symmetric, and the clock is the only evidence. The old disks truly resumed later, so it errs only if the clocks differ by more than that delay.
Stopping both sides was considered and not built: it would turn every such tie into an outage, and a stopped side keeps its data either way.

**The controller.** One that old disks had elected took the cached map, even if that was newer than its own log, and wrote a successor that the present cluster accepted.
It now refuses a newer map whose metadata group is not its own membership, unless it starts an epoch. With the same voters, no second group can be running.

**Two forced recoveries of the metadata group** that knew nothing of each other were a tie too. The command now tells every reachable node the epoch first, so the second exceeds it.

**Tests.** `TestTieOfASplitGoesAgainstTheSideThatResumedFromDisks`, `TestControllerContinuesNoMapOfAnotherMembership`, `TestEveryReachableNodeRemembersTheEpochOfTheMetadataGroup`, and the Spin variant `IGNORE_RESUMED`.
