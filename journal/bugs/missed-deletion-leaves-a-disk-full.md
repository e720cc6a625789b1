# A node that missed a deletion stays at its disk reserve

**Found by** an independent model's test of the [disk reserve](writes-fill-disks-completely.md), on three nodes with a tmpfs each.

All disks were at their reserve, and one node was down during the deletion that freed the others. When it returned after 150 s, each download failed with ENOSPC, which `status` reported.
That happened in four of five runs with six shards, and in neither of two with four. After 20 s it caught up.

**Cause,** by reading: after the peers' idle merges, the tombstone exists only in a segment that is larger than the node's free space.

**Fix.** A download that replaces larger segments may use the space for rewrites, and a replica that cannot catch up [looks for such segments](../disk-space.md) on its leader (`TestCommandsFreeDisksThatWritesHaveFilled`).

The same tester once saw `directory rebuild` wait 180 s for a paused first URL. That was not examined.
