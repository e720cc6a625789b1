# Making dashboards cheap

## Problem

The main number counts the CPU of queries too. With 1,000 dashboards during 4.1 M readings/s of `fleet`, three nodes used 6.85 cores over 330 s. In the last 20 s,
34% of a node's samples were in `Reader.Summarize` for two fleet means per second, and about as many in a farm's latest values.

All figures are from three processes on a shared 32-core machine, whose load average was 20 to 90 from other jobs. CPU time rises by a third with that load, and tail latency by far more.
They are single runs unless a range is given.

## The fleet mean: windows

The query slides by half a second and decoded the same five minutes each time.

| Option | Verdict |
|---|---|
| A summary per series and segment | Not built. Late rows make every segment overlap its neighbors, and summaries of overlapping layers cannot be added |
| Summaries per series and cell of some seconds | Not built. Smaller, but both edges still decode a block per series, and a late row needs its cell's readings |
| **The decoded, deduplicated readings per series** | Chosen. A late row or a correction is an insertion into a sorted array, so exactness needs no argument. It costs about 20 bytes per reading |

The cache admits nothing when it is full. Every query scans all 30,000 windows in the same order, so any eviction by age would leave no hits.

With the default 4 GiB, the first sizing did not hold `fleet`: `Summarize` outside all caches still took 1.6 of a node's 22 CPU seconds in 10 s. Less slack per window and a larger share
of the cache memory removed that from the profile.

A cached state used to carry the memtable's row count, so a query with a slightly older snapshot missed whenever any source had been written.
It now carries the number of its own source's newest row.

## A year by day: unchanged buckets

One sensor over 30,000 turbines and a year took 0.7 to 1.2 s, and about 5 s of CPU, spread thinly over `pread`, index pages and summary columns. Nothing in that profile was worth a factor of two.
But only the last day changes. Each shard now keeps its partial groups, and the store bounds the timestamps written since from the time ranges of its last 64 memtables.

| | Before | After |
|---|---|---|
| Repeated, no ingest | 0.70 to 1.25 s | 9 to 34 ms |
| p50 during `fleet` ingest on top of the year | 1,017 ms | 104 ms; 407 ms in a run at a load average of 90 |

The first query is as slow as before. A PromQL aggregation over windows uses the same cache, if its steps keep their phase.

## A farm's latest values

The cost was per series: loading and storing candidates, a callback, varints, and the name, on both sides. Now a cache entry is overwritten in place and copied as arrays,
names travel only when they differ from the previous source's, and values travel as fixed-width columns.

- Wrong guess: that the turbines of one model share their list of names. In `fleet` fields are defined in order of first arrival, which differs, so names are sent often and the escape check mattered. It now takes eight bytes at a time.
- A source with fewer than four fields bypassed the cache. When it was silent, each query searched all its segments: 5% of a node's CPU on top of a year of history.
- Caching rendered JSON was rejected by arithmetic: in `tidy` a farm changes twice a second, and one node is asked for it about once in four seconds.
- An exact shortest-digits routine for widened float32 values took 78 and 82 ns against 91 and 95 ns for `strconv`. That did not justify 50 lines, and it was dropped.

What remains is mostly the kernel copying about 150 bytes of JSON per series, and printing numbers.

## Calls between nodes

`net/http` passes each call through three more goroutines and splits an answer into writes of a few KiB. An exchange is written and read by the calling goroutine on an upgraded connection,
and a small answer is one write. The price: a node notices a canceled query at a failed keepalive, after up to 400 ms instead of at once.

Together with columns for raw readings and pooled buffers, `tidy` went from 3.04 to 2.70 cores in runs of 40 s. The three were not measured separately.

## A bare PromQL selector

For a farm, building a label set per series, the engine and printing the labels cost more than reading. An instant query of a bare selector now stays grouped by source.
With 200 PromQL dashboards on `tidy`, the farm's p50 went from 13.4 to 5.5 ms. A test compares the bytes of both paths.

## All together

Server cores, with 1,000 dashboards. The versions also differ by other changes of the same hour, such as confirming a read with one follower.

| Run | Before | After |
|---|---|---|
| `tidy`, 25 s, alternating, load average above 90 | 4.35, 4.32 | 3.56, 3.18 |
| `fleet`, 330 s, not alternating | 6.85 at a load average near 30 | 5.18 near 45; 5.79 between 45 and 95 |

## Tests

Nine faults were planted in the three caches, such as ignoring a correction, a deletion or the snapshot's age, or reusing a partial bucket. The model tests caught all nine.
An existing test then failed once, because each shard's table came on top of the workers' tables, and a lone query was refused as overloaded. Both now have a small bound.

## What is left

- A long range over live data decodes every segment that has no rollups yet, so the fleet's year gets dearer until merges reach 4,096 rows per source.
- A turbine's year runs on one goroutine. The one that mixes 2 Hz and 10-minute sensors takes 90 to 210 ms on an idle cluster.
- A farm's query takes a snapshot, a read confirmation and a catalog search on all 120 shards.

[live-queries.md](live-queries.md) continues from here.
