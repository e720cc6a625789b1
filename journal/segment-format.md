# Segment format and the flush

Figures are CPU time and bytes per reading from `BenchmarkWritePath` in `internal/store` (`-benchtime 1x -seals 20`): one
shard of 250 turbines, 8 MiB memtables. The 32-core machine was shared and had a load average of 35 to 115, so times are
inflated and vary by 20% or more between runs. Sizes are exact. Options without figures were rejected by estimate, not built.

## Problem

A memtable holds about 160 rows per source, so a column of a flushed block is about 65 bytes. Every byte of index, header
or checksum per column costs 1.5% of the file and of the catch-up traffic. The `narrow` profile has about 8 rows per source.

## Layout

| Decision | Alternative | Why |
|---|---|---|
| A checksum per 2 KiB page (0.2%) | Per column (6% of a flushed `tidy` column), or per block (reading one field of a merged block would verify 67) | One mechanism also serves the index, the scrub and transfers |
| One file per segment | A file per time partition | Log order is nearly time order. One file means one sync, and late or wrong timestamps cannot multiply files. Retention rewrites a segment once a quarter of it has expired |
| Source-major blocks | Field-major tiles of many sources | Streams in bounded memory. The price is a read per source in a fleet-wide query; see [storage-reads.md](storage-reads.md) |
| Index times rounded to 2^30 ns | Exact bounds | 1 or 2 bytes instead of about 5. Readers decode timestamps where it matters |

| Bytes per reading | `tidy` | `fleet` | `narrow` | `vibration` | `history` |
|---|---|---|---|---|---|
| Flushed | 0.414 | 1.299 | 6.63 | 1.559 | 0.801 |
| All 20 segments compacted, with rollups | 0.341 | 1.099 | 0.824 | 1.569 | 0.817 |

The last row counts stored readings, which for `narrow` include the `Quality` strings. `fleet` includes a batch ID per 88
readings. `narrow` pays the per-block overhead on 8 rows, which only a larger memtable would cure.

## Transposing

| Step | Flush, ns per reading |
|---|---|
| `row.Cursor`, a column lookup and three appends per value | `tidy` 43 and 45, `fleet` 71 and 76, `narrow` 367 and 398 |
| A matrix with a cell per field and timestamp, an inlined decoder, and one sequential pass that groups rows by source | `tidy` 16, `fleet` 45, `narrow` 293 |
| AVX-512 gathers that decode 16 rows side by side | `tidy` 10.0, 10.7, 11.2 against 12.3, 13.7, 14.9 without, alternating. `vibration`: no gain |

The scalar decoder is a dependency chain: each tag's offset waits for the previous tag. Lanes of different rows break it.
They stop at the first string or skipped field, and the scalar decoder finishes those rows. Rows that would fill few of the
matrix's cells keep the append path, so one field per row of a wide source stays linear.

Last figures, in ns per reading:

| | `tidy` | `fleet` | `narrow` | `vibration` | `history` |
|---|---|---|---|---|---|
| Apply | 0.9 to 1.2 | 9.3 | 31 | under 0.1 | 4.3 |
| Flush | 10.0 to 11.2 | 32 | 213 | 17 to 20 | 34 |

`fleet`'s apply is overstated: the benchmark gives every command a new batch ID, whereas a node sees each ID on many shards.

## What did not work, and wrong guesses

- Grouping rows by source copies them twice, which looked wasteful for long rows. Following the chains instead for rows over
  128 bytes gave 11.7, 11.9, 12.5 ns on `tidy` against 11.1, 12.8, 13.2. That is noise, so it was dropped. Always following the
  chains made `narrow` slower: 292 to 308 ns against 235 to 276.
- Profiles filtered with `-focus Flush` showed a quarter of the time in write barriers. The pattern matched
  `runtime.wbBufFlush` under the load generator. The flush had no such cost.
- Pooled readers kept their last pages, keyed by a file ID that is unique only per node. With several nodes in one test
  process, a reader could take another node's page. Readers now forget their pages on reuse.
