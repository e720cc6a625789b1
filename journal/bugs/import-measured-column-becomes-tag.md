# A measured column became a tag

**Found by** an independent model's reproduction on real processes. `Mast` was empty for 2,000 rows, and then gave 543 series.

**Cause.** The sample decided.

**Fix.** All counts come from the whole file. A source's name above fractions is never a tag.

**Cost.** One more pass over the file.

**Test.** `TestColumnRolesNeedEvidence`.
