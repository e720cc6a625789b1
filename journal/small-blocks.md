# Flushing small and sparse blocks

## Problem

`narrow` has one source per sensor, so a memtable of 8 MiB holds about ten rows per source. Flushing took 26% of a node's CPU, 212 ns per reading:
42 for timestamps, 35 for values, 55 for the transposition and 35 for grouping rows by source. The file format was to stay as it is.

## Changes

- **Equal timestamps are encoded once.** The sources of one turbine have consecutive IDs and mostly the same timestamps, so the writer keeps the previous block's encoding.
- **Up to three fields skip the matrix** (`store/dense.go`), if every row has all of them in order.
- **Sparse columns are compressed with AVX-512,** for `fleet`.

`go test ./internal/store -run '^$' -bench WritePath/narrow -benchtime 1x -seals 14` on a shared machine, alternated. The output has the same size.

| Version | Flush, ns per reading |
|---|---|
| Before | 302, 287, 253 |
| Only the timestamps | 249, 264, 241 |
| Only without the matrix | 285, 314, 271 |
| Both | 197, 169, 179 |

The two gains do not add up, so the noise is about as large as either. In a running node's profile, flushing fell from 212 to 137 ns.
The whole system (`--profile narrow --rate 5e5 --warm-up 40s --duration 40s`) gained less reliably. Thousands of readings per CPU second, before and after: 335 and 393
(eight minutes apart, load average about 30), then 268 and 284, and 280 and 284 (alternated, load average 25 to 92).

On `fleet` the AVX-512 loop cut `appendPresent` from 0.23 to 0.05 s of the benchmark's profile, and the flush from 53.9 to 49.6 ns (one pair of runs).
One pair of 40 s on three nodes gave 2.14 and 2.28 million readings per CPU second, for all changes together.

## What failed

- Indexing a command's rows in two loops, so that the atomic stores do not wait for cache misses: 43 to 47 ns against 35 to 36.
- Loading 256 row headers before copying the rows by source: 183 to 199 ns against 169 to 197.
- Skipping eight positions at a time in the search for absent rows: 0.17 against 0.18 s of the profile.

## Left

A `narrow` reading costs each node about 690 ns: flush 20%, system calls 15%, the scheduler 12%, parsing 11%, gzip 10%, indexing 7%. No one of them leads to a million readings
per CPU second. Blocks that hold all sources of a device would remove most of the flush, and need a new file format.
The vector kernel of the transposition stopped at a row's first missing field; [flush-speed.md](flush-speed.md) has its replacement.

## Shared timestamps

Counting bytes in the writer showed that timestamps were 51% of a flushed `narrow` segment and 68% of a merged one, although a device's 67 sources have the same ones. In format version 2 a block can refer to an earlier block's.

| `BenchmarkWritePath`, 28 seals, bytes per reading | Before | After |
|---|---|---|
| Flushed | 6.58 | 3.62 |
| First merge | 1.66 | 1.04 |
| Compacted | 1.49 | 0.67 |

A cluster of two new nodes and one of release 0.1.0, which was paused and caught up by segments, passed the data check: nodes keep to version 1 while they hear from an old one.

A reference costs a reader one more access, so it is used only if it saves a byte per 32 values. The first limit, 4, was a wrong guess. With 6 hours of data the dense encoding brought the timestamps below it,
and the last merge grew the data from 0.46 to 0.73 bytes per reading, against 0.37 now. The bytes written per reading fell from 4.5 to 3.9.

The ratio of written to kept bytes cannot reach 4 this way, because sharing shrinks what is kept more than what is written. A flushed source has 9 rows and about 30 bytes, most of them directory entry, header and the `Quality` string.
Only memtables several times as large would change that, at the cost of memory and restart time.

## Latest panels of small sources

A profile of `narrow` with dashboards was flat: queries 24%, flushes 13%, the replicas' inputs 12%, HTTP 9%, frames 7%, parsing 6%, the scheduler 6%, apply 6%, the WAL 5% and gunzip 4%.
By estimate, one block and one row per device would save 28% in all, which gives 1.8 times 0.5.0 and still misses the target of 2.2. It needs new formats for rows, segments and rollups, and was not built.

The largest local cost was that of a source in a farm panel. `BenchmarkFarmPanel/narrow`, in CPU-bound runs on a busy machine:

| Change | ns per series, without; with |
|---|---|
| A source with up to three fields is read from its newest row, and its name order is found by name IDs | 778; 612, one pair |
| And consecutive sources share a timestamp's text, and two values are printed without the vector kernel | 600, 623, 617; 372, 399, 389 for both rows |

A flush also no longer replays all rows of a cached source whose newest row is late, which was not timed. Queries fell to 19% of the profile.
At half of the target's size (3,750 turbines, 100 dashboards, 25 s), side by side on two cores each, the efficiency was 1.40, 1.47 and 1.40 times that of 0.5.0, against 1.32 in one run before. **The target is missed.**

| Other writes, one run each on two cores of that machine, without queries | M readings per CPU second | Target |
|---|---|---|
| `fleet` in batches of 1,100 readings with IDs, at 2 M/s | 3.2; 0.5.0 had 2.6 | 4 |
| `tidy` through the Go client, at 6 M/s | 8.8 | 8 |
| `tidy` through remote write, at 1 M/s | 1.9 | |

Apart from first touches, the field scanner (8%) and Snappy (7%), no function has over 5% in those profiles. The parser of `fleet` is at its floor.
