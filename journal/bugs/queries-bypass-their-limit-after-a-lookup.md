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

**What remains.** The peak RSS of the first row is 345 to 373 MB, against 412 to 482 MB before and 275 MB without a lookup.
With about 1,150 queries at 256 MiB and a paused leader, 1.4% are refused, against 0.3% without a lookup.

**Tests.** `TestQueriesResumeWithinTheLimitAfterASharedLookup`. `TestSlowDirectoryCausesNoRefusedQuery` passes unchanged.

## The fixed limit refused queries on an idle node

**Found by** an independent model's load test on three real processes with delayed links. It was a regression of the fix above, and never released.

**Symptom.** A node of one core and 512 MiB, 60 ms from its peers, got 200 panels a second that named one unwritten turbine. It refused 60% of them and 60% of the unrelated queries, with its core mostly idle.

**Cause.** A slot is held across the round trips to the peers, so 8 slots allowed at most 133 queries a second. No new query starts while one waits for such a slot.

**Fix.** The limit adapts like that of `query`. Above 8 per core, a slot is granted only while less than an eighth of the memory for queries is in use, and while that memory has 1 MiB for each slot.

| Limit | Panels refused at 60 ms | Bursts of 600 refused on four cores: 512 MiB; 256 MiB |
|---|---|---|
| 8 per core | 60% | 0; 0 in three runs |
| Adaptive, above 8 per core while less than an eighth is in use | 0 | 0; 1.1%, since a burst starts before its memory is charged |
| That, and 1 MiB for each slot (chosen) | 0, in two runs. Also 0 with 400 a second at 30 ms | 0; 0, in three runs each |

**What remains.** A node with little or busy memory for queries keeps 8 per core, and its waiters still delay all other queries. Like that of `query`, the limit falls to 2 per core while writes are delayed.

**Tests.** `TestDistantPeersCauseNoRefusalOfResumedQueries`, `TestFewQueriesResumeWhileMemoryIsScarce`.
