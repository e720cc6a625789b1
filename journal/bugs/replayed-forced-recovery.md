# A replayed forced recovery discarded final rollups

**Found by** an independent model's reproduction on real processes. Long after a lossless forced recovery, the survivor got an empty disk, and then lacked a turbine's history.

**Cause.** It received final rollup files, replayed the old entry that names it as the only voter, and truncated the files to that index.

**Fix.** Only a leader whose latest membership is that entry truncates. A replica that has another leader, or a later membership in its log, applies the entry like any other.

**A disk from before the recovery.** A copy of the survivor's disk from the middle of its catch-up, if restored afterwards, kept files of the lost entries. The simulation then showed a lost turbine's reading under a new turbine.
The files do not record their epoch, so a replica whose applied log is of an earlier epoch now drops those that are ahead of it, and fetches them again. That also dropped valid files after a restart in such a catch-up: see [restart-drops-last-final-rollups.md](restart-drops-last-final-rollups.md).
Such a copy now [stops as `diverged`](original-disk-of-a-repeated-survivor.md), unless it has the new epoch's term. Test: `TestDiskFromDuringAForcedRecoveryDropsRollupsOfLostEntries`.

**Other deletions in `store`,** read for the same mistake. An install or merge drops only files that intact ones cover. Obsolete files wait for a settled manifest. A start moves suspect files to quarantine. Expiry waits for final rollups. None acts on the content of a replayed entry.

**Test.** `TestReplayedForcedRecoveryKeepsReceivedRollups`.
