# Set-aside replicas blocked their replacements

**Found by** an independent model's test of forced recovery on real processes and small disks. It was a regression of [setting replicas aside](../replica-removals.md).

**Symptom.** Two nodes returned on old disks that were about 60% full. A forced recovery set all their replicas aside, and the new ones did not fit. Every shard stayed below 3 replicas, and `status` did not name the directories.

**Cause.** A replica that had lost data never counted as redundant, because its quarantine might have later entries. The proof also needed both logs to end in one term, and the copy of a disk is usually some elections old.

**Fix.**

- The fence carries the survivor's commit index. A log of an earlier term of the same history is redundant if it ends at or before that index: an entry of it is either the committed one, or was never acknowledged. A replica that has diverged is never redundant.
- For a replica that has lost data, the proof covers only its log. It is set aside if it has a quarantine directory, or rollups beyond its log, and deleted otherwise.
- Nodes report the number of set-aside replicas. `status` names them while a shard lacks a replica, a move or download waits, or a disk is full.

In the tester's case no replica is set aside any more, and the cluster becomes healthy.

**Cost.** Each report lists one directory. The new proof relies on consensus within an epoch, as an ordinary move does, so it shares the limit of [old disks without evidence](undetectable-old-disks.md).

**What remains.** If the survivor is damaged or has lost data too, or 64 terms lie between the logs, the replicas are set aside, and the operator has to free the space.

**Tests.** `TestOldDiskIsRedundantThroughTheKeptLog`, `TestReplicaWithARedundantLogIsSetAsideOnlyForOtherData`, `TestStatusNamesSetAsideReplicasWhileSpaceIsNeeded`.
