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

## Not built

Merging when a shard is idle, or when reads waste work on overlaps, would remove the remaining cost of resent batches. At the
sustained rate a shard flushes about once a minute, so a short idle timer would fire constantly.

## A bug worth remembering

`next, active = active[n-2], slices.Delete(active, n-2, n-1)` read the element after the call had overwritten it. Go does not
order index expressions against calls in one assignment. Duplicates across layers then lost readings. The property test failed on its first
seed.
