# Two million sources of one sensor each

Telegraf makes a source of each sensor, with a value and its quality. This continues [small-blocks.md](small-blocks.md).
The aim was 1.5 times the readings per CPU second of 0.6.0 (2551e67a) on `narrow` with 2 million series. **It is missed: the gain is 1.08 to 1.36 in alternating runs, 1.2 on average, and 1.34 by profile.** No format changed.

## Method

```sh
SERVER_CPUS="22 23 24" CLIENT_CPUS=25 bench/run.sh 'sensorlog=BINARY --memory-limit 4GiB' \
    --profile narrow --gateway-turbines 5 --dashboards 200 --rate 5e5 --warm-up 45s --duration 40s
```

Each node had one vCPU of a busy AMD EPYC virtual machine. The rate is an eighth of real time, so frames, polls and panels weigh more than at full size, and no merge starts.
**The machine's speed changed by up to 45% between runs:** the unchanged request path from the body to the proposal took 256 to 369 ns. So each profile (`perf record -e cpu-clock -g -C`) is scaled to make that path equal.

## Budget

Nanoseconds per reading over three nodes, one profile each. The last two columns include the other changes of that time, among them the [batch delay](batching.md).

| Component | 0.6.0 | 5eb4616b | d141b825 |
|---|---|---|---|
| Body, gunzip, parsing, routing | 333 | 333 | 333 |
| Apply | 138 | 118 | 106 |
| Flush, with the update of the read caches | 491 | 349 | 346 |
| Panels: the store | 457 | 193 | 206 |
| Panels: printing and sending | 330 | 258 | 251 |
| GC | 65 | 34 | 25 |
| Frames, WAL, HTTP, scheduler, planning, status polls | 1,029 | 824 | 865 |
| **Total** | **2,843** | **2,109** | **2,132** |

## Changes

Figures are from the scaled profiles unless stated.

| Change | Gain by itself |
|---|---|
| **A flush keeps a copy of each small source's newest row** (`latest.flushedRows`, 33 bytes per source, evictable). After each seal, a panel had read a segment's block per source, and built a cache entry of about 300 bytes with many pointers | Entries in queries 162 → 5, their update at a flush 56 → 18, GC 65 → 30 |
| A small source is read from any memtable, past late rows, after a prefetch. Its name order survives the reader's reuse | 169 → 107 |
| Two series are printed without a layout, and a key that differs in one plain value patches the previous label text | 148 → 104 |
| A flush decodes a small source's rows in place, and skips a repeated quality. Up to 20 decimals become Rice codes of deltas in scalar code | `BenchmarkWritePath/narrow`, both programs on one vCPU: 106, 120 → 82, 94, with equal file sizes. `history` 36 → 32 |
| Short rows are checked in scalar code, and the prefetch covers all of a request's links and chains | The same runs: apply 40, 41 → 32, 36. `history` 9.4 → 7.1 |

On `fleet` and `tidy` that benchmark's flush took 18.4 → 17.7 and 6.4 → 6.5, and its apply 13.3 → 14.1 and 3.4 → 3.6, in one pair each.

A copied row is the latest of its source in all segments, so it also tells a query that no segment supersedes a memtable's row. Without that, half of the entries remained,
because the first row after a seal is often older than the newest row of another source. The copies last as long as the other read caches, and are not built while a memtable has a tombstone or a segment is damaged.

## Whole runs

Thousands of readings per CPU second, alternating. Runs with 2 million series measured 36 s after 40 (35 after 32 without dashboards), and the others 26 s after 14.

| Load | 0.6.0 | After | Write p99 in ms |
|---|---|---|---|
| 30,000 turbines, 200 dashboards | 399, 355, 415, 373 | 543, 451, 458, 405 | 72, 84, 73, 74 → 54, 75, 58, 73 |
| The same without dashboards | 520 | 557 | 66 → 78 |
| 7,500 turbines at 0.7 M/s, 200 dashboards | 330, 438 | 458, 437 | 2,114, 541 → 483, 448 |
| The same, with every write handled as Telegraf's | | 492, 430 | 1,606, 835 |

The first three runs after the change are of 5eb4616b, and all others of d141b825. The last three rows are within the machine's noise, and the two with 7,500 turbines were near its capacity. Telegraf's `User-Agent` costs a few comparisons; only a body of several MiB is also kept in its compressed form.
A last run with 2 million series passed the data check, which compares panels too. Two clusters side by side, which would have cancelled the noise, overloaded the four vCPUs.

## Tried, and wrong guesses

- **Wrong guess:** that cache misses dominate. The sources of a device are consecutive everywhere, so the processor prefetches well, and a panel of warm rows costs nearly as much. The cost is the instructions per source, in some twenty functions.
- Since Go 1.22, `for cursor := r.Values(); cursor.Next();` copies the cursor in each iteration, and the copy waits for the stores of `Next`. That was a fifth of reading a small source. Hot loops declare it earlier.
- Copying rows only for shards with a recent query of a small source: one flush without a query dropped all copies, and with them the silent sources. They now cost 15 ns on each shard that has had any query.
- Scalar kinds and scales for short columns, a short cut in the page writer, and filling repeated values by column: together 1 to 6% of the flush. Not kept.
- Prefetching the source cache's next 64 entries: 1.4% of parsing. Not kept.
- **Not built:** memtables of 12 MiB for small sources, for an estimated 4% and fewer merges. They [missed the restart target](seal-size.md). One loop from the memtable to a panel's batch would save about 3%, across three layers.

## What stands in the way

The target needs 1,895 ns, or 230 less. The profile is flat: after copies and gunzip's loop (3.5% each), no function in user space has 3%.
A flush still takes about 1 µs for a source's eight rows, a panel 0.3 µs to read a source and 0.35 to print and send it, and the atomic store that publishes a row 8 ns on each replica.
All of these follow the number of sources or rows, so the rest needs a device's sensors in one row and one block. That changes the formats of rows, segments and rollups.
A first merge, which these runs lack, takes another 56 to 67 ns per reading and replica in `BenchmarkWritePath`.

In a profile of `fleet` with 300 dashboards, the request path took 36 ns, of which the field scanner has 17 and the socket 4, and apply about 10. No step there had 1% of the main number to gain.

## On a machine of its own

2 million series at 1 M/s with 200 dashboards, four cores per node, 45 s without merges or the data check, alternately. f02b94ec gave 0.655, 0.671 and 0.685 million readings per CPU second, and 2551e67a 0.514, 0.553 and 0.566.
That is **1.2 times, and misses the aim of 1.5.** The farm panel's p99 fell from 32 to 36 ms to 23 to 24.
