# Seconds after nanoseconds landed in 1970

**Found by** an independent model's reproduction on real processes. 3,000 lines in seconds followed 300 in nanoseconds.

**Cause.** The median of 200 lines gave the unit.

**Fix.** Every timestamp counts, in each format. Two units stop the import, and with `--precision` the others are rejected.

**Cost.** Line protocol is parsed once more.

**Test.** `TestTimesNeedEvidence`.
