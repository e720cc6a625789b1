# A second leader change failed a long query

**Found by** an independent model's reproduction on real processes. It got 503 at once.

**Cause.** The 5 s for retries started at a shard's first failure and never again.

**Fix.** An attempt that has sent its header and run for a second gets a new 5 s when it fails, at most four times, because a damaged replica may fail each time.

**Test.** `TestSecondFailureGetsItsOwnRetryTimeout`.
