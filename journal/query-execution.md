# Query execution

All figures are from three node processes with `GOMAXPROCS=4` on a 32-vCPU AMD EPYC machine, which other jobs shared: its load average was between 20 and 300,
with up to 26% of the time stolen. CPU times therefore differ by a factor of two between runs, and only alternating runs are compared closely.

## Never a partial answer, yet streamed

A retry is safe only while none of a node's pages has reached the caller, and a status code is possible only before the first byte.

- Each node answers first with a header that lists the shards it refuses. Only those are retried.
- The coordinator holds back 128 KiB per node, so a small answer can be retried wherever it breaks.
- No page is decoded until every shard has a header. An unreachable shard therefore gives 503 even for an export.
- A paused leader accepts connections and says nothing. A deadline for the whole call would kill long queries, so nodes send keepalives and silence is the failure.

One read every 20 ms over all 120 shards: worst 1.01 s with a node paused, 0.06 s with a node killed, and every answer complete.
With two of three nodes paused, a leader read gave 503 after 6.1 s and a follower read answered at once.

A merge that sorts series across nodes was rejected: it needs a stream from every node at once, and the fan-out is bounded at 64.

## Buckets that do not align with rollups

Calendar days, offsets and odd zones could each have had their own rule for choosing a rollup. Instead the aggregator asks for any convenient step, and
summarizes a store bucket again in two pieces if its first and last readings fall into different result buckets. The choice of step then affects speed only.
One model test covers 400 random combinations of range, step, offset, zone, grouping and function. On its first run it caught the store dropping readings after a correction.

## Sharing cores with writes

| Design | Result with 1,000 dashboards and 4 M readings/s of `fleet`, 60 s |
|---|---|
| Only queries past 10 ms need a slot; one is refused if 128 are already that heavy | Collapse. Writes: p50 1,395 ms. One turbine's latest values: p50 9,978 ms. 3,262 farm queries failed, the last by an aborted response |
| Every query needs a slot; large ones are admitted before the header; latest cache (below) | Writes: p50 69 ms. One turbine: p50 45 ms. Still overloaded on that machine (write p99 11 s), but refusals were 503s |

The wrong guess was that elapsed time measures a query's cost. With a thousand runnable goroutines every query looks heavy, and the writes wait behind all of them.
The second row changes two things at once; their separate gains were not measured.

A slot is never held while waiting for another node, or two queries could deadlock across two nodes. A visitor can block on its client, so slots are leases.

### When a query becomes heavy

p99 in ms with 1,000 dashboards during 4 M readings/s of `fleet`. One run each, and the runs differ in more than the threshold, so the choice rests on reasoning as much as on them.

| Threshold | Run | One turbine | One farm | Fleet mean | Writes |
|---|---|---|---|---|---|
| 10 ms | 330 s, on a year of history, with year queries, before the store's column cache | 60 | 5,575 | 24,756 | 87 |
| 50 ms | 110 s, the same data after a restart, with that cache | 225 | 1,058 | 9,765 | 127 |
| **10 ms, and 50 ms for `latest`** | 70 s, empty cluster, no year queries | 13 | 37 | 101 | 172 |

In the first run, two fleet means per second saturated the heavy slots, and large farms queued behind them. A higher threshold for all lets scans into the short queries' queue.
The fleet mean remains the worst gap: with most of its 5 minutes present it took 165 ms and 0.9 s of CPU on an otherwise idle cluster, nearly all in decoding segments.

## Latest values

`Reader.Latest` was 47% of all server CPU in the first run above. One slow or silent field made it decode every row of the source back to that field's last reading.

- Updating a table of latest values at apply would cost work per reading on all three replicas. Rejected without a measurement.
- Chosen: a cache that only reads touch. An entry records its log position, and the next query lays the newer layers over it. A deletion or an install drops the cache.
  In the second run, the search took 11 s of 108 s of CPU, where searching memtables alone had taken 43 s of 140 s.

`BenchmarkFarmLatest` (6,700 series, one process), ns per series in alternating runs:

| Change | Before | After |
|---|---|---|
| A shorter record per series, a cached timestamp text and an escape table | 296, 299, 298 | 320, 411, 309: no gain, reverted |
| One record, one visitor call and one formatting loop per source; pooled pages; no timer per slice | 441, 301, 567 | 243, 149, 177 |

The cost was the calls per series, not the bytes.

## Cost per reading

Profiles showed more time in copying `row.Value` (40 bytes) than in printing digits. CPU per query, mean of three or four, before and after:

| Query | Before | After | Change |
|---|---|---|---|
| Export of 10.3 million readings as JSON; CSV; line protocol | 2.4 s; 2.8 s; 2.6 s | 1.3 s; 1.6 s; 1.5 s | Kind and bits as scalars; eight timestamp digits per word |
| The same as Parquet | 8.6 s, 15.7 MB | 4.9 s, 18.7 MB | Columns filled with nulls first; the fastest zstd level |
| A farm's energy for a year | 6.4 s | 2.2 s | A separate loop for the intervals within one bucket |

JSON puts all timestamps of a series before its values, so one array must wait. Reading each series twice would complicate the protocol, and a memory limit would
make long exports fail, so the waiting array goes to a temporary file beyond 1 MiB.

## A year by day

`history` with 3,000 turbines, no ingest, page cache warm; p50. The first column is right after the load. The second is after the store learned to skip overwritten readings in runs
and to choose rollups per field, and idle shards began to seal.

| Query | At first | Later |
|---|---|---|
| One 2 Hz sensor | 138 ms | 5.4 ms |
| The same by day in Europe/Paris | 608 ms | 6.7 ms |
| One turbine, all sensors | 49 ms | 17 ms; 383 ms for a turbine that mixes 2 Hz and 10-minute sensors |
| One sensor's mean over 3,000 turbines | 1,986 ms | 92 ms |

## What is left

A query that matches nothing costs about as much as one turbine's latest values: nearly all of it is system calls and thread wake-ups for the client, the call to the leader
and the read confirmation. [query-caches.md](query-caches.md) continues from here.
