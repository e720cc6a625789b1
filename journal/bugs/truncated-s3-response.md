# One truncated S3 response failed a backup or a restore

**Found by** an independent model's test with a proxy that injects faults before SeaweedFS.

**Symptom.** `backup` and `restore` exited with `unexpected EOF`. No backup was damaged.

**Cause.** The S3 client retries a request without a response, but returns any error in reading a body. It never retries its request for the bucket's region.

**Fix.** The transport reads every body other than an object's, so that a truncation fails the request and the client retries it. It repeats the request for the region itself.
A read of an object resumes at its offset if the ETag is unchanged. Both make up to 6 attempts.

**Result.** With 2 to 20% of requests faulty, 21 of 28 backups failed before and 0 of 30 after. Restoring 4 nodes took 42 process starts before and 4 after. Each figure is from one run.

**Rejected.** Resuming objects in the transport: the `Range` header is signed.

**Cost.** A truncated response to an upload or a removal counts as an unknown outcome, so `--keep` may leave one backup's files for 7 days.

**Tests.** `TestTruncatedResponseIsRetried` failed before. `TestTruncatedReadFailsIfItCannotResume` covers the limits.

**The region lookup.** Another independent model found that one 503 for the bucket's region still failed a backup. It is now retried too: `TestRegionLookupIsRetriedAfterAServerError`.
That test's first version passed without the fix, because the client itself retries the code `SlowDown`.
