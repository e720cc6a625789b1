# Disk IDs missed an upgraded copy, and took a rolling restart for a copy

**Found by** an independent model's test of [the fix for copies](copy-of-cluster-deletes-objects.md), on real processes.

## An upgraded copy deleted the objects of its stopped 0.6.0 original

**Cause.** A list without disk IDs counted as ours, and 0.6.0 writes none.

**Fix.** Such a list needs proof too. Either its name has one of our disk IDs, or a member's disk has been on its machine since before the list's newest upload.
That time was first the creation time of `replicas/`, which [was no proof](synchronized-copy-deletes-objects.md).

**Rejected.** Keeping every such list: each upgraded cluster would keep its deleted readings. The machine in a replica's hard state: it is overwritten at the first start, so a restart of the copy would lose the evidence.

**Cost.** The list stays until an operator removes it if all members of a shard have changed their `--host` in the upgrade, or have new disks since the last upload, or if the file system records no creation times. The leader logs it.

## After a rolling restart with new `--host` values, deleted readings stayed

**Cause.** No leader published between the restarts, so no list had both an earlier and a later disk ID. The cluster's own last list was then of other disks.

**Fix.** A follower that has started asks its peers for the disk IDs that they know as the group's, and passes them on in its own replies. The earlier IDs thus reach the next leader.

**Rejected.** Publishing when a member's ID changes: the leader would have to poll, and could still stop first. Leaving `--host` out of the ID: a snapshot of a container's volume would pass for the original.

**Cost.** One call to each peer per replica and start, repeated every 2 s while none answers. Lists grow by up to 10 bytes per former ID. Writes and queries are unchanged.

**Still open.** A single node, or all members at once, under a new `--host` look exactly like a snapshot on other machines, so their objects stay (`TestKnownIssueObjectsStayAfterAllDiskIDsChangeAtOnce`).

**Tests.** `TestOnlyTheOriginalRemovesObjectsOfAListWithoutDisks`, `TestObjectsAreRemovedAfterARollingRestartWithNewDiskIDs`.
