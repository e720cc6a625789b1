# A scope of many selectors multiplied the cost of a query

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** With a token of 100 farms, one query of 22 KB took four nodes with 512 MiB to 790 MiB, in 12 s each. A query of over 42 KB got 400.

**Cause.** `Scope.Restrict` combines each selector of the query with each of the scope, and a peer compiled every copy of a regular expression.

**Fix.** A peer compiles equal patterns once. If the combination exceeds 64 KiB, selectors of the scope that differ in one value are first merged into a list. The same four queries take 0.5 s in all and at most 108 MiB, and the larger one is answered.

**What remains.** Selectors that differ in several values, or in regular expressions, are not merged. With 100 of those, a query of over 42 KB still gets 400, which the reference now states. Removing that needs a plan that carries the scope apart from the selectors.

**Tests.** `TestPeerCompilesAPatternOnceForAllSelectorsOfTheScope`, `TestLargeQueryWithAScopeOfManyFarmsIsAccepted`, `TestMergedSelectorsHaveTheSameSeries`.
