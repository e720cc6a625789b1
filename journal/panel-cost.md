# The cost of a panel, from the handler to the bytes

This continues [dashboard-cost.md](dashboard-cost.md). Serving 1,000 dashboards was 39% of the CPU time on `tidy` and 52% on `fleet`, and the aim was half of that.
**That aim is missed:** on `fleet` the path from the handler to the bytes fell by 1 to 27% in whole runs, and a third of it is the kernel's.
Wake-ups and read confirmations are in [event-loop.md](event-loop.md).

## Method

Figures are thousandths of a core, from `perf record -g` of the server processes, kernel included. Unless stated, three nodes and the generator share one 8-vCPU machine with AVX-512, whose speed varied by a third between runs.
So each change ran on one or two nodes of a cluster, and the old code on the others: the nodes get equal shares of the queries, and equal nodes agree within about 5% per row. Such figures are per node, and from one run each.

`fleet`'s answers are about 1.15 GB and 7 million series a second, not the 750 MB assumed before: large farms are asked for more often.

## The fleet mean's tail was eviction

Its p99 was 173 to 250 ms in runs of ten minutes, at a median of 15 ms, and never in short runs. The caches fill after about five minutes, with columns of segments that sensor panels read once.
An eviction chose a cache in proportion to its size, and that cache had to free memory. A shard's cache of windows has one or two entries, so its reference bit only delayed the loss by one sample.
Each lost window was rebuilt from 250 series in a dozen segments.

Now an entry records the eviction clock (the bytes evicted so far) at each read. A victim spares the entries that were read within the last quarter of the limit, and may free nothing. Only after eight such rounds is any entry taken.

| 8,000 turbines, 32 shards, 768 MiB, full caches, 80 s | Before | After |
|---|---|---|
| Fleet mean: p50; p99; greatest | 9.3; 147; 248 ms | 9.2; 17; 21 ms |
| Building windows, all nodes | 186 | under 1 |

## A farm's latest values

| Change | Its own gain on `fleet`, per node |
|---|---|
| AVX-512 kernels for all numbers and for timestamps; series joined straight from the list of names | Printing: 118 to 70 and 61. Pages: 41 to 34 and 28 |
| The join keeps its constant text in registers | 27 to 23 |
| Entries in blocks of 8 sources, each in one allocation; the next one is prefetched | Finding: 106 to 71 and 72 with the prefetch |
| Rows applied by a loop without branches, in assembly | Not timed by itself. Applying rows went from 112 to 59 on all nodes, between two runs |
| Pieces of 512 KiB in place of 256 | Sending: 153 to 131; on `tidy` 59 to 48 |
| A reader that only used caches is not measured and reset | 67 to 5 on all nodes, between two runs |

**Printing.** Every number becomes a float64, whose shortest digits are also the text of a decimal or an integer below 2^52. So one kernel without branches prints every kind, in about 7 ns each. IFMA gives the exact 104-bit product.
A power of two needs no special case in that range, because its exact digits end in zero. All 621 million float32 magnitudes from 5e-7 to 1e16 were compared with `strconv` once.

- Wrong guess: 1.2 ns per number, from the instruction count. One long loop took 11.5 ns, since each of its 150 steps waits for the last. Four short passes let the processor overlap groups.
- Wrong guess, from the last round: that a farm has a few lists of names. In `fleet` most turbines lack a sensor or two, so the prepared prefixes were rebuilt for most sources.
- Prefetching had been deleted as useless. It is not, once an entry's arrays are one block and its names are loaded too.

### Sending is at its floor

It is now the largest row: about 0.4 ms per MB, where a bare Go server needs 0.4 to 0.65. Of the system call, in one profile:

| | Share |
|---|---|
| TCP, IP and the loopback receive path, per 64 KiB packet | About 35% |
| Arming BBR's pacing timer, which leaves the virtual machine | 19% |
| Allocating and zeroing pages; freeing them | 13%; 5% |
| Processing acknowledgments | 11% |
| Waking the reader | 9% |
| The copy | 8% |

| Tried | Result, per node |
|---|---|
| `MSG_MORE`, to avoid each piece's short last packet | 207 against 197: none |
| Pieces of 128 KiB; 1 MiB; 2 MiB | 229 against 181; 177 against 207, but printing 84 against 74; 137 against 131 for 512 KiB, and printing 65 against 58 |
| CUBIC in place of BBR, with `MSG_MORE` | 160 against 181. Not kept: the congestion control is the operator's choice |
| `SO_SNDBUF` of 4 MiB; `TCP_CORK`, in a bare server | Within its noise of 30%. Corking raised the p99 from 6 to over 20 ms |
| `SO_MAX_PACING_RATE` of 500 MB/s, in a bare server | A fifth to a third less, at three times the latency. Not kept: the transmission only moves to timer interrupts, which no process is charged for |
| `PREFETCHW` ahead of the join | 24 against 25: none. The join is bound by instructions |
| Prefetching twice as much after each row | 11.6 and 11.3 against 10.8: none |

Rejected by reasoning:

- **`sendfile` or `splice` from reused pages** would save the copy and the zeroing, a quarter. But on loopback and between containers an acknowledged page is still in the receiver's queue, so reusing it could change an answer. Fresh pages were [tried before](dashboard-cost.md#tried-and-not-kept).
- **A text template per source** saves only the join, about 10 ns of 150 bytes. Fixed-width values would add about 6% to the bytes, which costs half of that, and the kernel would copy 300 MB of templates from memory and not from the L2 cache.
- **Keeping each value's text** would save at most two thirds of 7 ns, for 24 more bytes per series to load.

## Per query

| Change | Gain |
|---|---|
| Plain selectors bypass Prometheus's parser; a fuzz test compares the two | The parser took 17 to 22 on all nodes |
| Pooled selections; the end of a chunked body in the last piece's system call; the date once a second; exact routes in a map; no thread wake-up for a timer | Together an estimated 25; not timed by themselves |
| A segment's source directory is cached in decoded form | Finding a source for one sensor's hour: 33 to 15 on all nodes, between two runs |

A small query already ran on its handler's goroutine. What remains is about 100 µs of cold code, in which no function has more than 5.

One sensor's hour is still 130 on `fleet` after 13 minutes, against a floor of 10. It reads a dozen segments, each with a `pread` (26 in all), a lookup and an insertion in the column cache (20) and decoding (17), and it follows a chain of cold rows in the memtable (25).
Bypassing the column cache would gain about 15 here, where few panels repeat, and would slow a real panel that does. Fewer, larger segments are the remaining remedy.

## Other dashboards

One node under live ingest, an hour of `fleet`, one client; medians in ms on a busy machine, one run each. The farms have 230 to 430 turbines.

| Panel | Before | After | Change |
|---|---|---|---|
| Latest values of one slow sensor in a farm | 9.0 | 2.2 | An entry may track a subset of its source's fields. Four rows are searched first, so fast fields need no entry |
| Each turbine's power, a day by 10 minutes | 20.9 | 4.6 | The result cache takes ungrouped ranges from 10 minutes on, not from a day |
| `power{farm="f"}` as a PromQL graph of an hour; of 15 minutes | 17.7; 10.0 | 3.8; 3.0 | It keeps the last reading of each window |
| A farm's latest values as CSV, ns per series, three alternating runs | 396 to 406 | 101 to 147 | The label cells are printed once per source |

Regular expressions, grouped ranges and a turbine's day showed no gap. The default mix through PromQL took 1,290 where the native API took about 1,200.
The first fleet mean after a start costs about 150 µs per series, and was left.

## Compression

A farm's 4 MB, on one core:

| | MB/s | Ratio |
|---|---|---|
| gzip level 1, chosen | 550 | 15.4 |
| gzip level 2 | 470 | 16.6 |
| zstd, fastest | 520 | 18.2 |

That is 1.8 ms per MB, three to four times the cost of sending the plain bytes on loopback, and Go's client asks for gzip by default. So only remote clients get it, and only while no work waits for a core.
zstd gains too little to offer both. The benchmark's client accepts no encoding, so no published figure includes it. A deflate writer that knows the layout [was built later](cheap-compression.md).

## A late first byte

A read copied and transposed all of a source's memtable rows before its first reading: 0.3 s for 60 MB of strings, and over 2 s under the race detector.
It now does so a megabyte at a time, as the cursor reaches them: 14 to 20 ms, and 66 to 89 ms.

## Whole runs

`de7e26d` against 0.3.0 on `fleet` with 1,000 dashboards, alternating on the 8-vCPU machine. The versions also differ in their write paths and wake-ups. The profiles are each run's last 15 or 20 s.

| | Native, 5 minutes of data, 60 s: 0.3.0 | Now | PromQL, 1 minute of data, 30 s: 0.3.0 | Now |
|---|---|---|---|---|
| Handler to bytes, without confirmations | 1,374, 1,637 | 1,362, 1,355 | 1,897, 1,637, 2,064 | 1,471, 1,344, 1,504 |
| Server cores | 2.82, 3.05 | 2.31, 2.59 | 3.31, 2.90, 3.68 | 2.59, 2.41, 2.68 |
| p99 in ms: a turbine | 13.8, 15.7 | **16.8, 19.4** | 17.4, 13.9, 30.1 | 17.2, 15.4, 18.0 |
| A farm | 24.9, 29.5 | **29.7, 35.6** | 36.3, 27.5, 58.8 | 33.2, 28.2, 33.2 |
| One sensor's hour | 14.1, 16.1 | **16.6, 20.5** | 18.3, 14.3, 31.6 | 18.3, 16.3, 18.0 |
| The fleet mean | 42, 53 | 52, 63 | 58, 53, 136 | 71, 62, 72 |

The native gain is smaller than the gains measured within one cluster add up to. The machine's speed differs between runs, and there are only two pairs; whether that explains all of it was not settled.
The medians rose by about 5 ms, presumably because clients are now [polled in batches](event-loop.md), and the p99s with them.
One run of nine minutes (`65a6006`) had a fleet mean p99 of 72 ms, but its caches reached only 88% of their limit, so it does not test the eviction.

## Tests

Six faults were planted, such as extending an entry's subset without searching the older layers, ignoring a frozen memtable after the four newest rows, and splitting the rows of one timestamp. The tests caught all six.
