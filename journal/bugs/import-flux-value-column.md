# A computed column of a Flux result became a tag

**Found by** an independent model's reproduction on real processes. A double outside the group key gave one series per reading.

**Cause.** Every further column of a long table was a tag.

**Fix.** The annotations decide. A string outside the group key needs `--tags`. Without annotations, a tag must be constant within each table and no fraction. Several results in one file need a flag too.

**Cost.** A regrouped result needs `--tags`.

**Test.** `TestAnnotationsAreFollowed`.
