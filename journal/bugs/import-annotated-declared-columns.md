# Declared columns `table` and `result` were dropped

**Found by** an independent model's reproduction on real processes. Sources that a tag `table` told apart shared a series.

**Cause.** The names of Flux's own columns were skipped in every file.

**Fix.** They are skipped only in a Flux result.

**Test.** `TestAnnotationsAreFollowed`.
