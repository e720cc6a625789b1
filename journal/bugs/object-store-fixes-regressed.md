# Two fixes for the object store broke what worked in 0.6.0

**Found by** an independent model's test of the [earlier fixes](object-store-failures-spread.md), on real processes with a mock S3 server.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No `credential_process` worked in the container image, and an argument with `&` failed anywhere | It ran in `/bin/sh`, which the image lacks | go-shellquote splits the words, and no shell runs | `TestCredentialProcessIsACommandLine`, `TestMalformedCommandLineIsAnError` |
| With a store that answered only one-byte reads, over half of the local queries got 503 | The one-byte probe closed the breaker, and stalled reads took all query slots again | The probe has the refused read's length, up to 256 KiB | `TestProbeHasTheLengthOfTheRefusedRead` |

**Library.** go-shellquote last changed in 2018, but it only splits words, as Python's `shlex.split` does for the AWS CLI. google/shlex also removes comments, and drops every backslash within double quotes.

**Tests.** The breaker's rewritten tests had lost two checks. `TestCanceledReadIsNoFailure` and `TestConcurrentReadsShareOneProbe` restore them.
The probes of a bucket still overlap by design: another starts once the last has hung for 0.5 s, so that reads resume soon after the store's return.

**Cost.** A probe transfers up to 256 KiB, and that time counts toward the stall timeout that it sets. Healthy reads are unchanged.
A store that stalls only beyond 256 KiB still closes the breaker, and so does a successful small read of a background job, as in 0.6.0.
