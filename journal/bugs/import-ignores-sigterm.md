# An import ignored SIGTERM while reading

**Found by** an independent model's reproduction on real processes. It hung behind a stalled pipe.

**Cause.** The copy of standard input did not watch the context.

**Fix.** Opening and examining a file run in a goroutine that the import abandons when its context ends.

**Test.** `TestCancellationEndsTheReadOfAPipe`.
