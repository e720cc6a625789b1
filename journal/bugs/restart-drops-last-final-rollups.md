# A restart in mid catch-up deleted the last copy of final rollups

**Found by** an independent model's fault test on real processes. It was a regression of the second fix in [replayed-forced-recovery.md](replayed-forced-recovery.md).

**Symptom.** In a shard that had once had a forced recovery, a replica restarted in mid catch-up after its peers had lost their disks. It deleted its final rollups, and after the next forced recovery their days got 503 for good.

**Cause.** Rollup files do not record their epoch. After a start, those ahead of a log of an earlier epoch were dropped at once, to be fetched again, even if no peer was left.

**Fix.** They are dropped only once the replica knows a leader, or a peer has sent a file. Until then it applies and installs nothing, as before, so the files meet no entry of a later epoch.
If it survives a forced recovery, it truncates them to its own log. A replica whose unapplied log reaches a later epoch still drops them at once, because it would apply those entries first.

**What remains.** In that case, or if all peers are lost between the drop and the new download, the files are still gone. Closing that needs the epoch in the rollup manifest, which is a new format. Neither case was reproduced.

**Cost.** None known.

**Test.** `TestReplicaWithoutALeaderKeepsReceivedRollups` failed before.
