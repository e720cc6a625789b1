# A long query waited for the memory of its own patterns

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** An idle node with 256 MiB always answered 503 to a query of over two hours with 800 regular expressions.

**Cause.** A long query starts only while there is spare memory, and its own compiled patterns took that.

**Fix.** The rule that one long query may always run ignores the memory of the queries that wait for it.

**What remains.** Nothing known.

**Tests.** `TestLongQueryDoesNotWaitForItsOwnPatterns`.
