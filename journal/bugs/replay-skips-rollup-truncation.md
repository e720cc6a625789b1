# A restart skipped the truncation of final rollups

**Found by** an independent model's attempt to break the fix of [the dropped rollups](restart-drops-last-final-rollups.md), on real processes. It showed in 6 of 21 runs, and with an old disk also on 0.4.0.

**How it showed.** A forced recovery's survivor was killed while it truncated final rollups that were ahead of its log. After the restart it kept them. A new turbine reused a discarded series ID, and its aggregates counted 20,000 readings of another.

**Cause.** The replay of the WAL was meant to stop before the recovery's entry. Its check read `group.term`, which is zero until the replay has ended. Once that entry was applied, the files passed for ones of the new epoch.

**Fix.** The replay stops whenever final rollups are ahead of a log of an earlier epoch, and leaves the entries to the ordinary path with all its checks.
Correcting only the term would have missed a follower, which replays another replica's recovery.

**Test.** `TestReplayAppliesNoNewEpochBesideRollupsAheadOfTheLog`.

**Cost.** Such a replica applies its log after the start, instead of during it.

**A regression,** found by another independent model. A replica that received its rollups under 0.4.0, and has the new epoch only in its WAL, then dropped them at its start even if both peers were already lost.

The first guess was that such a disk cannot be told from the old disk above. It can: a forced recovery removes every member but its survivor, and new members get random IDs.
So only a replica that the recovery's entry names can hold files from before it. One whose log reaches the present epoch without such an entry now keeps its files.
An empty replica is excluded, because `CreateReplica` can return it twice; no segment relies on its files.
Entries can now complete that proof while the files are being removed, so the check waits for a running removal.

**Tests.** `TestReplicaThatJoinedAfterTheForcedRecoveriesKeepsItsRollups` and `TestEpochCheckAwaitsARunningRollupRemoval` failed before.
