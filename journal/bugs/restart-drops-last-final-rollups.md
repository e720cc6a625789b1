# A restart in mid catch-up deleted the last copy of final rollups

**Found by** an independent model's fault test on real processes. It was a regression of the second fix in [replayed-forced-recovery.md](replayed-forced-recovery.md).

**Symptom.** In a shard that had once had a forced recovery, a replica restarted in mid catch-up after its peers had lost their disks. It deleted its final rollups, and after the next forced recovery their days got 503 for good.

**Cause.** The epoch in which the files had been received was only in memory. After a start, those ahead of a log of an earlier epoch were dropped, to be fetched again.

**First attempt.** They were dropped only once the replica knew a leader, or a peer had sent a file. A second fault test restarted the replica while the leader still ran, and lost the peers before the new download. That rule remains for files of an unknown term.

**Fix.** Before it installs a final file, the replica makes the sender's term durable in [`ROLLUPS-TERM`](../../docs/formats/rollup.md#rollup-term). Its other files have passed the check for that epoch by then, so the record is true after a crash at any point, and an old disk has an old record or none.
It is a term, because two recoveries can reach one epoch. An install in epoch 0, or beside unchecked files, resets it.
Reading the code showed a related race: the check for a new epoch could pass while a file of the old one was being installed. It now waits for that install.

**What remains.** Files without a matching record are still dropped before their replacement arrives: if an earlier release received them, the record is damaged, or 64 terms have passed in that catch-up.
So are those of a disk from before the recovery, which may also hold days that the recovery kept. They are lost if all peers are lost before the download.
Keeping them would need a store that holds final files without reading them, which was not attempted.

**Cost.** Two syncs for each term in which a replica receives final files, only in a shard that has had a forced recovery.

**Tests.** `TestRestartInCatchUpKeepsRollupsOfTheCurrentEpoch`, `TestReplicaKeepsOnlyRollupsOfItsOwnHistory`, `TestEpochCheckAwaitsARunningRollupInstall` and `TestReplicaWithoutALeaderKeepsReceivedRollups` fail without their fixes.
`TestKnownIssueRollupsOfAnUnknownTermAreDroppedBeforeTheirReplacement` shows what remains.
