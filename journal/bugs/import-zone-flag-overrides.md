# `--time-zone` overrode a stated zone

**Found by** an independent model's reproduction on real processes. The flag for one file shifted another with `Time (UTC)`.

**Cause.** The flag came first.

**Fix.** The file comes first. A flag that then applies to no file is refused.

**Cost.** A wrong statement in a file has to be edited.

**Test.** `TestTimesNeedEvidence`.
