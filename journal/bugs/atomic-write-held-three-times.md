# A write with accept_partial=false was held for three batch delays

**Found by** an independent model's test of latencies under a mixed load.

**Cause.** The check, the [deciding part](concurrent-atomic-copies.md) and the other parts are three writes in sequence, and a busy node held each until the next multiple of `--batch-delay`.

**Fix.** Only the first append is held. The lookups and later rounds of such a request have `Part.SkipsBatchDelay`, and leave without releasing the held writes.
Where a node only groups concurrent writes, for a quarter of the delay at most, they still join those groups.

| Three nodes on one core, a quarter of the writes atomic | Median before | After | Other writes, both times |
|---|---|---|---|
| 900 writes a second | 69 ms | 24 ms | 19 ms |
| 100 a second, `--batch-delay 1s` | 2.53 s, and 2 timeouts in 687 | 0.60 s | 0.5 s |

**Cost.** Those rounds no longer share the frames and the sync of the period's batch. Other requests are held as before.

**Tests.** `TestWriteIsHeldForOneBatchDelay`, `TestWriteThatSkipsTheBatchDelayOvertakesHeldWrites`.
