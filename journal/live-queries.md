# Live queries: reading on the receiving node

This continues [query-caches.md](query-caches.md). With 1,000 dashboards, queries took more CPU time than ingest: about 1.6 cores on `tidy` and 3 on `fleet`.
The aim was 0.3 and 0.7. It was missed; the last section compares what remains with its floor.

Figures come from three places. "Quiet" is an idle 32-core machine without AVX-512, running `tidy` and `fleet` side by side for 28 to 32 s, three alternating runs.
"Shared" is five cores of a busy machine, where the same code varied by a factor of two. There, a change was switched off on one of the three nodes, and the nodes' profiles of one run were compared.
The last section is from an 8-core machine.

## Where the time went

`tidy` after 5 minutes, shared, in cores out of 2.2 in the profile:

| | Cores | Cause |
|---|---|---|
| Fleet mean and today's mean | 0.31 | 600 readings summed per series and query; after each flush, a segment read per series |
| Writing responses | 0.16 | 1 MB of JSON per farm |
| Latest values in the store | 0.13 | Cache misses |
| Searching 120 catalogs per farm | 0.11 | Each is cold by the next query |
| Printing | 0.10 | |
| Calls between nodes, heartbeat rounds, wake-ups | Most of the rest | A turbine's query made up to two round trips between nodes, and a farm's five |

## Confirming a read with one exchange

With three voters, the leader and one follower are a majority. If both are in the leader's term after the read arrived, the leader's commit index covers every acknowledged write.
So either of the two can fetch the other's state and serve the read. A follower takes the commit index as a commit notice, and applies entries that it would have applied with the next wave.
The answering node reads a table of states outside the replicas' lock, and sends no consensus message.

| Option | Verdict |
|---|---|
| Leaders execute after a heartbeat round | Kept for aggregates' execution, large groups and every failure. Results travel, and the round waits for a wave's step |
| Ask any one peer for its last index | Rejected by reasoning: that entry may be uncommitted, so the read would wait for a wave |
| **Fetch the leader's term and commit index** | Chosen for `latest` and for readings of up to 8 shards. Each node then keeps its own latest entries: on `fleet`, applying rows to them took 2.2 to 2.4 s per 15 s against 1.7 to 1.9 |
| Hold reads for 8 ms to share exchanges | Not built. An estimated 0.05 core, for 8 ms more at p99 and a timer wake-up per batch |

It is all or nothing: if one shard is not confirmed, the query goes to the leaders as before. The price is paid when a node is paused. The worst query then took 1.4 s, against about 1.0 s, since it first waits for the exchange.
With a node killed it took 0.1 s.

Planted faults: the simulation caught a missing wait for the commit index and a leader without a committed entry of its term. It **missed** a missing term check and a missing voter check, so
`consensus/peer_reads_test.go` scripts a deposed leader, a forgotten vote and a learner. It catches both.

## Caches that stay incremental

- **A flush advances the entries in use** while the memtable still exists. Before, every entry decoded its source from the new segment.
- **A window keeps a summary of its middle,** so a query adds about 25 readings instead of 600. A late reading is merged into that summary; only a correction invalidates it.
- **Today's bucket** is the window plus a summary of what slid out of it. The fleet's year by day went from a p50 of 213 ms to 40 ms after 5 minutes (shared, one run each), and no longer grows during the day.
- **Selections are cached** per selector, and checked against each catalog's series count. On `tidy`, matching went from 0.9 to 1.4 s per 15 s to 0.14 to 0.17 (quiet).
- **Latest readings are sorted by name.** In `fleet`, turbines of one model define their fields in different orders; sorted, they share one list of names and its JSON text.

These and the exchange were measured together (quiet, server cores, under a minute of data, which understates the windows' gain):

| | Before | After |
|---|---|---|
| `tidy` | 2.43, 2.15, 2.11 | 1.79, 1.68, 1.74 |
| `fleet` | 4.57, 4.12, 4.03 | 3.59, 3.31, 3.44 |
| p99 of a turbine's latest values, `tidy` | 9.8, 8.5, 9.1 ms | 5.9, 6.0, 6.2 ms |
| The same on `fleet`: worse | 14.7, 11.8, 11.4 ms | 15.7, 16.1, 14.8 ms |

An overloaded run showed a feedback loop. A query whose snapshot was older than a cache entry bypassed the cache, which made it slower and the next snapshot older:
6 of 15 s in latest values went to such searches. A shard that another query has overtaken now moves to a fresh snapshot before it is read.

Twelve faults were planted in the caches, such as ignoring a correction within the summarized middle, or keeping a selection across a renewal. Tests caught eleven, and a new test catches that last one.

A structure ordered by time, with one summary per second and shard, would make the fleet mean an estimated five times cheaper again. It was not built: PromQL's `avg(avg_over_time())` and today's bucket need the windows anyway.

## Printing

`BenchmarkLatest`, ns per series, shared, alternating:

| Change | Short decimals | A third float32 |
|---|---|---|
| Blocks of constant size in Go | 35, 36 | 53, 55 |
| Digits first, stores later, in Go (reverted; against 28, 34 and 41, 44) | 36, 31 | 55, 55 |
| AVX-512: eight numbers at a time, and a loop that joins the pieces | 11, 11 | 34, 32 |
| **The same in AVX2** (a busier minute: against 39, 41 and 61, 65 for the first row, and 15, 16 and 41, 39 for AVX-512) | 17, 20 | 39, 44 |

- Wrong guess: that the virtual machine forbids loads to pass stores with unknown addresses, which would serialize the numbers. A microbenchmark showed no such effect. The loop simply had about 150 instructions per series.
- Wrong guess: that the machines are alike. On the quiet machine the AVX-512 kernel never ran, and its fallback was slower than the code that it replaced.
- The first row gained nothing over the released code in `BenchmarkFarmLatest` (78 to 87 ns against 81 to 82).
- A float from 1e-6 to 2^52 scaled by a power of ten is exact in 128 bits, so its shortest digits need one multiplication and no table. That took 52 ns against 106 for `strconv`;
  on `fleet`, printing values went from 4.8 to 5.5 s per 15 s to 1.2 to 1.6 (quiet). All 612 million float32 values from 1.1e-6 to 1e16 were compared with `strconv` once. That comparison found a rewrite printing `3.`, which the seeded test had missed.

## Smaller changes

| Change | Gain by itself |
|---|---|
| Prefetching 32 sources' entries and rows, one step for all at a time | Windows: 1.32 s per 20 s on the node without, 0.78 and 0.86 with. Latest values on `tidy`: 0.57 against 0.42 and 0.46. On `fleet`: none (0.90 against 0.98 and 0.99) |
| Prefetching all new rows of one source | 0.42 against 0.32 and 0.33 |
| Reno instead of BBR on loopback HTTP connections | Writing responses: 1.28 against 1.00 and 0.99. **It helps only local clients,** such as a proxy or the benchmark, and only where BBR is the default |
| A reserved slot for the first millisecond of one-shard queries | p99 of a turbine: 6.7, 6.0, 6.2 to 5.6, 5.3, 5.5 ms on `tidy`; 17.1, 15.9, 15.2 to 15.6, 14.5, 15.9 on `fleet` (quiet) |
| One runtime timer for all query timeouts ([wake-ups.md](wake-ups.md)); columns copied as memory | Not measured by themselves |

Compressing responses was not tried: the benchmark's client does not accept it, and it would move the cost to the client.

## Steady state, and the floor

Commit `58e15c9` against version 0.1.0. Three nodes and the generator shared one 8-core machine. One run each of 60 to 70 s, after 8 to 13 minutes of data and without history; the versions also differ in their write paths.

| Server cores | 0.1.0 | Now | Now, without dashboards (3 minutes of data, no merge) |
|---|---|---|---|
| `tidy` | 4.12 | 1.66 | 0.62 |
| `fleet` | 5.99, overloaded: 3,274 queries failed | 3.66 | 1.72 |

So the dashboards add about 1.0 core on `tidy` and 1.9 on `fleet`; merges are 0.02 and 0.18 of those differences. The profiles' last 20 s, in cores:

| | `tidy` | `fleet` | Floor, `tidy` | Why it is above |
|---|---|---|---|---|
| Writing responses | 0.14 | 0.44 | 0.08 to 0.13: 0.3 to 0.5 ms per MB in a bare sender | At the floor. The kernel clears and fills a page for every 27 series |
| Confirmation and snapshots, both sides | 0.20 | 0.24 | About 0.03: 1,250 round trips of 21 µs | Waking a halted core; 120 cold replicas per farm. About 0.05 is applying entries earlier, not more |
| Raw readings in the store | 0.12 | 0.10 | About 0.01: decoding | Index pages and a `pread` for each of about 10 segments |
| Aggregates | 0.11 | 0.35 | About 0.02 | Cache misses per series. **On `fleet`, 0.18 is series read without a window** |
| Latest values in the store | 0.09 | 0.40 | About 0.02 | Cache misses; on `fleet`, each node applies every new row of a queried source |
| Printing | 0.08 | 0.29 | 0.02 to 0.03 | Cold buffers; 17-digit floats |
| The rest: HTTP, planning, pages, scheduler | About 0.25 | Not separable | | Cold code and wake-ups |

The floors other than the first are estimates, and sum to about 0.2 core. On `fleet` the kernel's copy alone takes more than half of the aim.

With a full hour of raw data (10,000 turbines on 40 shards, so that a shard is as in the whole fleet; 1,000 dashboards), one sensor's 7,200 readings cost 0.8 ms of CPU time, with a p50 of 1.9 ms and a p99 of 6.7 ms.

Expected to gain most next:

1. Smaller windows. The fleet's five minutes of `fleet` apparently exceed the cache's 5.4% of 4 GiB. A reading takes 17 bytes, of which 8 are a timestamp that is nearly predictable.
2. No snapshot of a shard whose cached selection is empty, which is 43% of them for a farm of `tidy`.
3. A source's extent in each segment cached in decoded form, for one sensor's hour.

[dashboard-cost.md](dashboard-cost.md) continues from here.
