# A restart in mid catch-up deleted the last copy of final rollups

**Found by** an independent model's fault test on real processes. It was a regression of the second fix in [replayed-forced-recovery.md](replayed-forced-recovery.md).

**Symptom.** In a shard that had once had a forced recovery, a replica restarted in mid catch-up after its peers had lost their disks. It deleted its final rollups, and after the next forced recovery their days got 503 for good.

**Cause.** The epoch in which the files had been received was only in memory. After a start, those ahead of a log of an earlier epoch were dropped, to be fetched again.

**First attempt.** They were dropped only once the replica knew a leader, or a peer had sent a file. A second fault test restarted the replica while the leader still ran, and lost the peers before the new download. That rule remains for files of an unknown term.

**Fix.** Before it installs a final file, the replica makes the sender's term durable in [`ROLLUPS-TERM`](../../docs/formats/rollup.md#rollup-term). Its other files have passed the check for that epoch by then, so the record is true after a crash at any point, and an old disk has an old record or none.
It is a term, because two recoveries can reach one epoch. An install in epoch 0, or beside unchecked files, resets it.
Reading the code showed a related race: the check for a new epoch could pass while a file of the old one was being installed. It now waits for that install.

**What remains.** Files that neither a matching record nor [the log](replay-skips-rollup-truncation.md) proves current still leave the store before their replacement arrives: if an earlier release received them, the record is damaged, or 64 terms have passed in that catch-up.
So are those of a disk from before the recovery, which may also hold days that the recovery kept. They are no longer deleted, but renamed into `quarantine/` before the manifest changes (`TestDroppedRollupsReachTheQuarantineAfterAnyCrash`).
An independent model showed on real processes that their days got 503 for good if all peers were lost before the download. Three changes end that:

| Change | Why it is safe | Test |
|---|---|---|
| A download takes a quarantined file that has the peer's hash, so a current file returns at once | The peer has the same bytes | `TestDownloadOfDroppedRollupsUsesOnlyAnEqualFile` |
| The survivor of a forced recovery takes the files back, and truncates them, if they are still ahead of its log and that has stayed in its epoch | It is the state of a replica that had kept them for lack of a sender | `TestForcedRecoveryRestoresQuarantinedRollups`, `TestSurvivorRestoresDroppedRollupsAfterAnyCrash` |
| The replacement is fetched before the next segment | After a failure they alternate, so a peer's damaged file blocks nothing | `TestQuarantinedRollupsAreReplacedBeforeTheNextSegment` |

The second change alone was the first attempt, and failed on real processes: the catch-up starved the repair, so the log had reached the new epoch first.
Files that differ from the peer's stay in quarantine once the log has left their epoch, because their series IDs may mean other series by then (`TestDroppedRollupsAreNotRestoredOnceTheLogHasPassedThem`).

Two further designs were rejected without being built. Truncating the files at the recovery's entry would silently omit later series if they are in fact current.
Applying nothing until all replacements have arrived would stall the replica for the whole download, and for good if the peer's file is damaged.

**Cost.** Two syncs for each term in which a replica receives final files, only in a shard that has had a forced recovery.

**Tests.** `TestRestartInCatchUpKeepsRollupsOfTheCurrentEpoch`, `TestReplicaKeepsOnlyRollupsOfItsOwnHistory`, `TestEpochCheckAwaitsARunningRollupInstall` and `TestReplicaWithoutALeaderKeepsReceivedRollups` fail without their fixes.
