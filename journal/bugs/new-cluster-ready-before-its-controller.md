# A group waits for a founder that died before its first election

**Found by** a CI run of `TestForcedRecoveryOnANodeWithAnOutdatedMapKeepsTheNewestLog`, and for added shards by a model's test on real processes.

**How it showed.** Three founders were ready, and one was killed 270 ms after the cluster's creation. The other two had no metadata leader for 90 s, so no node could join.
Likewise, added shards stayed pending beside a spare node, and the dead founder could not be removed.

**Cause.** A founder's first poll awaits every peer, and a group's first election every vote. Killing each founder at 13 delays after the creation stalled 29 of the 30 runs up to 270 ms, and none of the 9 from 400 ms on.
Since 02135d85 `/ready` no longer implied that the metadata group had passed that point. The refused handshakes (421) in the log are those to a founder without its identity yet; they only lengthen the window.

**Fix.** A founding member of the metadata group is ready only after the first controller has answered (`TestNewClusterIsReadyOnlyAfterItsFirstController`).

**Still open.** The wait itself. A [founding by a majority](../first-election.md) ended it, but was unsafe.

**A second fault.** `node force-recovery` took two founders that had finished their poll for a working majority, although their election needed the third (`TestForcedRecoveryListsAGroupThatAwaitsAFounder`).
