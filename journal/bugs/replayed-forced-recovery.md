# A replayed forced recovery discarded final rollups

**Found by** an independent model's reproduction on real processes. Long after a lossless forced recovery, the survivor got an empty disk, and then lacked a turbine's history.

**Cause.** It received final rollup files, replayed the old entry that names it as the only voter, and truncated the files to that index.

**Fix.** Only a leader whose latest membership is that entry truncates. A replica that has another leader, or a later membership in its log, applies the entry like any other.

**Limit.** A copy of the survivor's disk from the middle of its catch-up before the recovery, if restored afterwards, keeps files of the lost entries. The files do not record their epoch. This was reasoned, and not reproduced.

**Other deletions in `store`,** read for the same mistake. An install or merge drops only files that intact ones cover. Obsolete files wait for a settled manifest. A start moves suspect files to quarantine. Expiry waits for final rollups. None acts on the content of a replayed entry.

**Test.** `TestReplayedForcedRecoveryKeepsReceivedRollups`.
