# Valid times of annotated CSV were rejected

**Found by** an independent model's reproduction on real processes. Unix times under `dateTime`, and a declared layout, rejected every row, and the advised flags were refused.

**Cause.** Only `dateTime:number` was read.

**Fix.** Both are applied, and `--time-zone` and `--precision` apply to them.

**Test.** `TestAnnotationsAreFollowed`.
