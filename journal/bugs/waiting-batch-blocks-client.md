# A waiting batch blocked the Go client's other batches

**Found by** an independent model's test of real processes, with two of five nodes killed, and with a proxy that silences connections. No release has the bug.

**Symptom.** One-row batches for healthy shards waited while large batches got no answer. The worse of two runs, on loopback:

| Waiting | Latency of the other batches | Before the fix | After |
|---|---|---|---|
| One batch of 0.9 MB for a failed shard | Median | 1.8 s | 0.015 s |
| Four such batches | Median | 13.6 s, 12 of 100 acknowledged | 0.015 s, all |
| One silent connection, `RequestTimeout` 5 s | Maximum | 4.4 s | 0.02 s |
| Two in a row | Maximum | 45 of 50 unacknowledged at the end | 0.01 s, all |

**Cause.** The upload window counted a whole batch until its answer, and admitted attempts in order. Only a successful first attempt enlarged it, so it stayed at 480 kB.

**Fix.** An earlier attempt counts with at most the size of the one that waits, and every result measures the link. [slow-links.md](../slow-links.md) has the rule and its limits.

**Tests.** `TestWaitingAttemptsDoNotBlockOthers`, `TestSmallBatchesDoNotStarveALargeOne`.
