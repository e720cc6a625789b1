# Annotated CSV stored NaN

**Found by** an independent model's reproduction on real processes. Sums over the series were NaN.

**Cause.** Declared columns used the parser of exports.

**Fix.** NaN is a missing value there.

**Test.** `TestAnnotationsAreFollowed`.
