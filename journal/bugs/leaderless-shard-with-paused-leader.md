# A shard with a paused leader did not fail fast

**Found by** an independent model's reproduction on real processes. Every query waited for 5 s.

**Cause.** The remembered leader counted as proof that the shard had one again.

**Fix.** Only a new answer counts. A search in the background accepts one that takes over 20 ms.

**Test.** `TestRememberedLeaderDoesNotEndFailingFast`.
