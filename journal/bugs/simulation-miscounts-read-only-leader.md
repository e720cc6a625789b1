# The simulation reported a lost entry that was not lost

**Found by** 5,000 fresh simulation seeds. Seed 934565 failed: "leads term ... with 12 of the 13 committed entries".

**Cause.** The check was wrong. It subtracted the entry that a new leader appends. A sole voter that cannot write leads read-only and appends none; it had committed and applied all 13.

**Fix.** Nothing is subtracted for a sole voter whose log ends in an earlier term. Every leader must still hold all committed entries.

**Cost.** None; only the check has changed.

**Test.** `TestReadOnlyLeaderHoldsAllCommittedEntries` runs that seed, and failed before. A change to the simulation's random choices gives the seed another history.
