# Queries bypassed their limit after a directory lookup

**Found by** an independent model's load test on three real processes. It was a regression of [the suspended slot](../metadata-leader-load.md#refused-panels), and never released.

**Symptom.** A burst of 600 queries, each with one unwritten turbine, got 503 for 37 to 52% of them at 512 MiB, without any fault. An empty cache of routes sufficed too.

**Cause.** Each query freed its slot for the lookup, which admitted the next one. One shared lookup then answered all of them, and each took its slot back without waiting. Up to 1,024 ran at once, and filled the memory for queries.

**Fix.** After its lookup, a query waits for a slot of `resumed_query`: 8 per core, each for 200 ms at most. Only its timeout ends that wait, which does not count as its latency. No new query starts while one waits.

| Four bursts on four cores | Refused before | After |
|---|---|---|
| 600 queries, 512 MiB | 37 to 52% | 0, in two runs |
| 900 queries, 1 GiB, the metadata leader paused for 0.1 s | 66% | 0 |
| 600 queries, 256 MiB | 64 to 92% | 0, in two runs |

| Option | Verdict |
|---|---|
| Wait for a slot of `query`, ahead of new queries | Not built. Equal queries hold those slots while they wait to share the resumed query's answer, so it would wait for their leases |
| 16 slots per core, the limit of an idle node | 20% were refused at 256 MiB, against 1% without a lookup |
| With that, suspend only while an eighth of the memory for queries is in use at most | 17 to 20%: the running queries fill the memory, not the suspended ones |

**What remains.** The limit does not adapt, so where a query takes 100 ms, a core resumes 80 a second. The peak RSS of the first row is 345 to 373 MB, against 412 to 482 MB before and 275 MB without a lookup.
With about 1,150 queries at 256 MiB and a paused leader, 1.4% are refused, against 0.3% without a lookup.

**Tests.** `TestQueriesResumeWithinTheLimitAfterASharedLookup`. `TestSlowDirectoryCausesNoRefusedQuery` passes unchanged.
