# A second zone line was ignored

**Found by** an independent model's reproduction on real processes. The second part of a concatenated file got the first part's zone.

**Cause.** Comments below the header were skipped unread.

**Fix.** A later line that states another zone, or another turbine in a table without tags, stops the import.

**Test.** `TestTimesNeedEvidence`.
