# A restart skipped the truncation of final rollups

**Found by** an independent model's attempt to break the fix of [the dropped rollups](restart-drops-last-final-rollups.md), on real processes. It showed in 6 of 21 runs, and with an old disk also on 0.4.0.

**How it showed.** A forced recovery's survivor was killed while it truncated final rollups that were ahead of its log. After the restart it kept them. A new turbine reused a discarded series ID, and its aggregates counted 20,000 readings of another.

**Cause.** The replay of the WAL was meant to stop before the recovery's entry. Its check read `group.term`, which is zero until the replay has ended. Once that entry was applied, the files passed for ones of the new epoch.

**Fix.** The replay stops whenever final rollups are ahead of a log of an earlier epoch, and leaves the entries to the ordinary path with all its checks.
Correcting only the term would have missed a follower, which replays another replica's recovery.

**Test.** `TestReplayAppliesNoNewEpochBesideRollupsAheadOfTheLog`.

**Cost.** Such a replica applies its log after the start, instead of during it.

**A regression,** found by another independent model. A replica that received its rollups under 0.4.0, and has the new epoch only in its WAL, now drops them at its start even if both peers are already lost.
That widens `TestKnownIssueRollupsOfAnUnknownTermAreDroppedBeforeTheirReplacement`. Without `ROLLUPS-TERM` such a disk looks like the old disk above.
The fix stays, because the loss gives errors and needs three faults around an upgrade, while the old bug gave wrong answers. Moving the files to `quarantine/` has not been tried.
