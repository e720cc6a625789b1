# Reading overlapping layers

Figures are CPU time per source from `BenchmarkLiveQueries` and `BenchmarkYearQueries` in `internal/store`, with warm caches,
on a shared machine with a load average of 20 to 115. They are single runs unless a range is given, and the same code varied by
up to a factor of two with the load.

## Exact rollups under late data

Every new segment overlaps older ones in time, so "use rollups where no newer file overlaps" would use none. Instead each layer
has a cursor that knows the exact timestamp of its next reading, from a summary where it can. A layer sends everything before
the next reading of any other layer, as the coarsest summaries that fit. The same loop serves raw reads.

| | 2 Hz year by day | By hour | All 67 fields of that turbine by day | 10-minute year by day |
|---|---|---|---|---|
| First version | 57 ms | 559 ms | 525 ms | 445 µs |
| Levels per field; resent batches skipped as runs; blocks of 1,024 rows at low rates | 4.7 ms | 5.5 ms | 369 ms | 167 µs |
| Daily rollups for every field of a fast source | 3.4 ms | 4.2 ms | 284 ms | |
| 32 MiB instead of 8 for the decoded timestamps that fields share | 2.5 ms | 3.0 ms | 119 ms | |
| Last run | 2.5 ms | 2.7 ms | 107 ms | 81 µs |

The three changes of the second row were measured together. The later rows target the query of all fields. Their gains for a
single field probably come from lower load and faster codecs.

- The first version chose one level per block from the average over its fields. Sixty-five slow fields then denied two fast ones
  their hourly rollups.
- A resent hour ties with the original at every timestamp, and each tie went through the whole cursor queue.
- What remains for all fields is decoding the shared timestamps of the days that a resent batch overlaps.

## One field of every source, last 5 minutes

| Change | `tidy` | `fleet` |
|---|---|---|
| First version, 36 seals of 8 MiB | 101 µs | 210 µs |
| Stop at the field in rows and headers; each row remembers its last lookup (removed for the caches below) | 60 µs | 165 µs |
| Touch all rows in a loop of their own, so that cache misses overlap | 44 µs | |
| The same code, 12 seals of 6 MB | 25 to 30 µs | 59 to 78 µs |
| Cache each memtable's queried series, and the encoded columns of recent segments | 10 to 15 µs | 39 to 41 µs |
| Last run, 28 seals of 8 MiB | 8.6 µs | 32 µs |

The first guess was that decoding dominates. It was memory and system calls: three dependent cache misses per memtable row, and a
`pread` per source and segment. Caching whole pages would need an estimated 100 to 200 MB per node for this one query, and
caching the extracted columns needs about a tenth of that. `fleet` is now bound by decoding jittered timestamps and presence sets.

The cost depends on the phase of the merges. Right after one, only four segments are unmerged, and 5 minutes can reach into a block of
thousands of rows. Smaller memtables make that more frequent.

## Wide sources

Readers go field by field, and blocks hold all fields of a time range. The fields of a source shared 32 MiB of decoded headers, and each further block had its header and timestamps decoded again for every field.

| Option | |
|---|---|
| A larger cache | It only moves the size at which reads become quadratic |
| Read by time, and sort the readings by field in a temporary file | Not built. It is linear at any size, but a query would need disk space, and its first row would wait for all others |
| **16 MiB of headers. Each further block keeps its position in its header, and decodes as many of the next fields as fit its share of another 16 MiB** | Chosen. A header is parsed about twice. A block's timestamps are decoded once per 16 MiB of readings |

Seconds on one node with three cores of a shared machine. Old and new ran alternately on the same files:

| Query | Before | After |
|---|---|---|
| Export of 3,000 fields with one per line, 1.2 million readings | 0.57, 0.56, 0.48 | 0.51, 0.52, 0.61 |
| 4 million | 26.5, 27.9, 31.2 | 1.64, 1.38, 1.37 |
| 40 million | Not run | 11.9, 14.2 |
| Means of 3,000 fields on every line, 200 million readings (one run) | 29.7 | 5.4 |
| Means of 67 fields, 100 million readings | 0.67, 0.69, 0.71 | 0.66, 0.75, 0.70 |

Each by itself:

- At 40 million readings the first version took 18.8 and 20.1 s. The guess was the repeated timestamps, but they took under a tenth. A field has three readings per block, and each visit missed the processor's cache five times.
  A link to the next block in place of two map lookups, and a prefetch along that link, gave the figures above.
- Decoding long columns ahead only copied them: the means of 67 fields took 0.79 to 0.90 s. Columns of 512 values are now decoded alone.
- For a tiered source, every field of every block checked the next 16 MiB of the object for chunks to prefetch. Skipping that for columns in memory took the export of 4 million readings from 17.7 and 18.3 s to 1.8 and 1.7.

Rollup jobs use the same reader. The update for 2 million readings of 20,000 fields takes about 2 CPU seconds.

What remains:

- A source whose headers take 16 to 32 MiB is slower than before: the means of 120 million readings in 3,000 dense fields took 1.45 s, and now take 2.4 (2.8 before the blocks reused their buffers).
  With 32 MiB of headers and 8 of decoded fields they took 1.45 s again. That was rejected, because a query would need more memory than before, which a node of 512 MiB may refuse.
- The timestamps of sparse fields are still quadratic, with a thousandth of the former factor. By extrapolation they take half of the time at 400 million readings of one source in one query.
- Beyond 32,768 further blocks, a block keeps no state, and its header is parsed again for each field.
- Reads of one series at a time through rollups still parse the headers per series: states without a condition, bins with a step, kept series below the readings floor, and the second pass for sums that cancel. They were not measured.

## Not built

Merging when a shard is idle, or when reads waste work on overlaps, would remove the remaining cost of resent batches. At the
sustained rate a shard flushes about once a minute, so a short idle timer would fire constantly.

## A bug worth remembering

`next, active = active[n-2], slices.Delete(active, n-2, n-1)` read the element after the call had overwritten it. Go does not
order index expressions against calls in one assignment. Duplicates across layers then lost readings. The property test failed on its first
seed.
