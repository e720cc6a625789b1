# Long queries

## Problem

Under ingest, a turbine's year by day took 318 ms and the fleet's 2.4 s cold. To find what nobody had tuned, 27 other queries were timed on `history` for 3,000 turbines in 12 shards.
Four of them failed at the memory limit, among them `rate` of one 2 Hz sensor over 30 days. Local days took 7 times as long as UTC days, and windows off the rollups' grid 27 times.

The plan was to split a source's fields among goroutines. The profiles argued against it: that gains a factor of two at most, on the two cores that heavy queries have, and the time was waste.

| Profile of | Share | Cause |
|---|---|---|
| A turbine that mixes 2 Hz and 10-minute sensors | 48% | One `pread` per field and block, for columns of about 15 bytes |
| | 14% | Its decoded timestamps overflowed the 32 MiB that fields share, and were decoded again per field |
| The fleet's year | 23% | Decoding ten columns of each rollup, where a mean needs five |
| Local days, off-grid windows | Most | A bucket that straddled an edge was read again from the segments' indexes on |

## Options

| Option | Verdict |
|---|---|
| **The query passes the store a scanner, which accepts or refuses runs of summaries** | Chosen. The cursor then descends to a finer level by itself, at any edge. It replaced the splitting code of both APIs |
| **One read for all selected columns; slow fields decoded together, without keeping the block's timestamps** | Chosen |
| **Decoding only the needed columns of a rollup** | Chosen |
| Using a day's rollup despite late readings, after checking that they overwrite nothing | Not built. A correction still needs the day, and merges remove the overlap |
| Rollups for a plain selector | Rejected. A rollup cannot tell whether its second reading shares the first one's millisecond |
| Range functions in the coordinator, streaming | Rejected: no change of protocol, but one goroutine, and every reading crosses the network |
| **Range functions on the shards, by Prometheus's own `FunctionCalls`** | Chosen. Only `quantile_over_time` has its own code, because sorting left it slower than VictoriaMetrics (209 against 148 ms) |
| **The engine sees one step per series if the rest of the expression only relabels** | Chosen. It was 15% of a turbine's year. Labels, names and their collisions stay the engine's work |

A node of version 0.1.0 refuses a range function as invalid, and the coordinator then asks for readings. On a cluster of one new and two released nodes, both coordinators gave equal answers.

## Each change's gain

Median ms of five requests, in three alternating rounds. One 4-core node, `history` for 3,000 turbines right after its load, no cached results. "Scan" is commit `d78b4cd` against its parent; the first three options and the
range functions were measured together. "Relabel" is `720619f` against its parent, and includes the quantile and the float printer.

| | Before | Scan | Before relabel | Relabel | `58e15c9` | Repeated |
|---|---|---|---|---|---|---|
| A turbine's year | 16, 17, 18 | 13, 13, 14 | 12, 11, 11 | 10, 9, 10 | 12, 13, 13 | 7, 7, 6 |
| The same, PromQL | 18, 13, 21 | 15, 16, 12 | 13, 15, 16 | 9, 11, 12 | 13, 11, 9 | 7, 6, 6 |
| A 2 Hz turbine's year | 159, 183, 176 | 48, 81, 75 | 76, 51, 71 | 73, 68, 81 | 61, 72, 81 | 6, 6, 4 |
| The same, PromQL | 165, 161, 175 | 77, 73, 72 | 54, 71, 76 | 65, 68, 78 | 105, 118, 85 | 6, 6, 5 |
| The fleet's year | 220, 272, 285 | 170, 223, 224 | 190, 213, 215 | 188, 200, 210 | 205, 159, 182 | 3, 2, 2 |
| The same, PromQL | 412, 359, 385 | 239, 266, 195 | 242, 250, 221 | 266, 232, 268 | 213, 243, 220 | 2, 2, 3 |
| The fleet by Paris day | 1,755, 1,785, 1,560 | 476, 542, 476 | | | 551, 430, 496 | |
| A turbine by month | 74, 73, 53 | 8, 8, 9 | | | 5, 7, 8 | |
| Windows off the grid | 108, 178, 176 | 23, 28, 27 | | | 30, 23, 24 | |
| A plain 2 Hz selector | 117, 111, 100 | 18, 22, 18 | | | 19, 18, 18 | |
| `sum(rate(...))` | Memory limit | 336, 340, 352 | | | 344, 344, 303 | |
| `quantile_over_time` | 949, 902, 784 | 313, 275, 342 | 283, 330, 336 | 63, 55, 57 | 68, 72, 57 | |

The last version is slower on a first query of a turbine: by about 3 ms natively, probably for recording the result, and by about 30 ms for the 2 Hz turbine through PromQL, which was not explained.

At 30,000 turbines a new cost appeared: a third of the fleet's year went into source indexes, which overflowed the store's cache of index pages. Reading each with its neighboring rollup table, past that cache, and not decoding a directory chunk
twice took it from 2,252, 2,304 and 2,319 ms to 1,401, 1,485 and 1,456 ms on one node. The rest is 96 µs per series, spread over `pread` (18%), rollups (19%) and the blocks that late data overlaps (27%).

## `history` flatters

In `history`, a 2 Hz turbine has its shard to itself, so its year is a few files. A real shard has 250 turbines and fills a segment in about two hours, and late readings make each overlap
its neighbors. `BenchmarkFullShardQueries` has that shape: for 10 days by day, one sensor takes 4.4 ms and all 67 take 233 ms (one run). **Extrapolated to a year that is at least 160 ms and 8.5 s,**
above the targets of 50 and 250 ms. At each boundary it reads three levels of rollups and a block of up to 8,192 rows on both sides: 30% in `pread`, 25% in decoding values.

The result cache therefore now holds ungrouped results too, per source, as the records that travel between nodes: 11 bytes per mean instead of a 168-byte bucket. Only the first query pays.
The cache used to empty itself when full, which would have let turbine panels evict the fleet's year; it now evicts at random.

The first query needs daily rollups that span segments, written when a day is complete and invalidated by late data. That is a new kind of file: see [rollup-files.md](rollup-files.md).

## Overflow

The mean of two readings of 1e308 was infinite. Keeping a mean instead of a sum would have changed the stored format and made integer sums inexact. Instead a merge whose result is not finite
is repeated on values times 2^-560, and the summary is marked. Stored rollups stay unscaled, so the cursor skips those that overflowed and reads the readings.

## Memtables that queries pin

A slow export held the memtables of all its shards after their flush. Charging them to the writers' budget would have let a query stall writes. A later snapshot of the same replica is just as
linearizable, so shards that no worker has begun move to one. The rest is charged to the queries' budget, once per memtable. A query that is canceled while its client stalls still holds them for up to a minute.

## Tests

Of 12 faults planted in the new code, the random tests missed 5, and directed tests now catch 4 of those. The fifth removes the check on subtracting an edge reading from a sum, which the check for cancellation
masks above 1e9. One of the directed tests found an old weakness: readings of 9e11 that canceled changed a mean in its fifth digit, since that check began at 1e12.
The overflow test passed without ever meeting a rollup, because its data compressed too well to get one.

Grafana itself was not run: neither Debian nor the available part of conda-forge has it. The tests send its dashboard's queries and its probes.

## Against the targets

[docs/performance.md](../docs/performance.md#queries) has the figures. In the minute after a cold start, version 0.1.0 had these native p99s on a like machine, against those of `58e15c9`:

| ms | 0.1.0 | `58e15c9` |
|---|---|---|
| A turbine's latest values | 144, 175, 298 | 71, 85, 71 |
| A turbine's year | 1,867, 5,177, 7,270 | 685, 753, 549 |
| The fleet's year | 4,891, 11,371, 21,152 | 1,995, 4,002, 1,189 |

**Warm, the short queries miss by queueing.** A turbine's latest values take 0.31 ms on the idle cluster, which is the floor, and 1.6 to 2.5 ms at the median under load. Four processes that each assume four cores
share eight, so the schedulers' reserves protect nothing, and the tail is that of the machine: a 2 Hz year from the cache has the same p99.

**Cold, both versions collapse for half a minute.** A profile of the first 8 s had `pread` at 17% and log replay at 21%, while the disk delivered up to 1 GB/s. From the code, the rest follows: waiting for the disk counts as computing, so a farm's panel
turns heavy and queues with two fleet means per second, and the limit of 256 large queries then refuses year queries. The floor, an estimate, is the 1 to 2 s in which that disk reads the recent segments.
Admitting fleet scans one at a time until their windows exist was not tried.

**PromQL can stay overloaded.** In a run that never recovered, latest readings took 24% of the CPU, and 61% of their lookup was a search outside the cache. A PromQL panel names its time. Once it is delayed, a fast field has a newer
reading, the cache is bypassed, and the search goes back to the slowest field, which delays the next panel. The commit "Keep delayed PromQL panels in the latest cache" searches only the newer fields, and lets `latest`
compute for 500 ms before it is heavy. The two changes were measured together, alternating, 35 s after a restart:

| p99, ms | `58e15c9` | With the commit |
|---|---|---|
| A turbine's latest values | 141, 42, 88 | 37, 34, 30 |
| A farm's | 443, 79, 186 | 67, 66, 60 |
| One sensor's hour | 301, 45, 104 | 40, 36, 34 |
| Fleet mean | 5,403, 181, 6,783 | 120, 131, 102 |
| A 2 Hz year | 148, 39, 101 | 40, 42, 32 |
| A turbine's year | 5,919, 34, 406 | 64, 42, 50 |
| The fleet's year | 16,687, 97, 17,990 | 193, 75, 194 |

Its cold start was not measured: the disk filled.
