# An import and the stored values

The problem: a repeated import undid corrections. Receipts in the user's cache directory tried to infer whether a stored value was later than the file's.
Five rounds of fixes left four known failures: an edited file, another machine, a restore, and an interruption between two duplicates. No machine has that information.

| Option | Result |
|---|---|
| More receipts, or receipts in the cluster | An edited file is still a new file, with old and new rows |
| Insert-if-absent on the server | The safety argument for segments needs blind overwrites |
| Compare each batch just before it is sent | Cannot promise "writes nothing", and meets the import's own earlier duplicates |
| Compare everything before the first write, and stop at a difference (chosen) | The result depends on the files and the cluster alone. A corrected file needs a flag |

## How it stays cheap and bounded

- The pass that counts duplicates now precedes the upload. It gives each duplicate's final value, which alone is compared and written.
- One `latest` query per 8 KiB of selector gives each series' last stored time within the files' range. Only earlier readings are compared, so a first import reads nothing else.
- The rest is compared in windows of about a million readings. The result, one bit per reading, waits in an unlinked file, with a hash of each block in case the input changes.
- Ten corrections over a year must not read the year. Fixed clusters of times need the stored density, which is unknown, and `count` skips strings.
  So a query is abandoned once it has returned four times the compared readings plus 20,000, and its times are split 16 ways.
  A 10-minute file against 2 Hz data still reads nearly all of its range.
- Numbers are compared by value, or a live `4i` would conflict with every `4` of a CSV file.

A resumed import compares the unacknowledged blocks again. Reusing the first comparison would keep all batch IDs, but would overwrite what others wrote in between.
Wrong guess: that a count of leading acknowledged blocks was enough. A small file was stored while the large one before it failed, and a correction of it then stopped the resumed import.
The checkpoint now lists later acknowledged blocks too. After a kill, the last second's blocks can still be missing from it, which gives a conflict and no wrong value.

## Measurements

One node of 0.5.0 with 6 shards on one core, and the importer on that core and one more. The machine had a load average of about 45 on 32 cores. Old and new ran alternately; wall seconds:

| Job | 0.5.0 | Comparison |
|---|---|---|
| First import of a CSV file, 18 million readings | 6.04, 6.06, 6.67 | 6.49, 5.59, 6.30 |
| First import of line protocol, 9 million readings | 2.27, 2.35, 2.68 | 2.91, 3.02, 3.60 |
| The CSV file again (one run) | 80.7, 441 MB | 26.3, 270 MB |
| The line protocol again (one run) | 42.1, 413 MB | 16.8, 268 MB |

The CSV file had no `--measurement`, and the check of its series now shares the pass for duplicates. Line protocol pays for one more parse.
With `--measurement`, the CSV file took 5.51, 4.92 and 5.42 s before, and 5.54, 6.48 and 5.49 s after.

Tried and dropped: skipping the fields of line protocol in the pass that settles its layout. In a later series 0.5.0 took 2.64, 2.72 and 2.75 s, the comparison 2.94, 3.34 and 3.03 s,
and the shortcut 3.09, 2.70 and 3.11 s. That gain is within the noise, and invalid lines would have counted as evidence for a unit.

## Duplicates beyond memory

A map held up to 4 million readings that were out of time order. Beyond that, duplicates were unknown and written in order, so `keep` after an interruption kept the earlier value.
Now a 16 MiB bit filter marks the candidate rows, and their readings are partitioned by hash in a temporary file. Each partition is searched in memory.
The overwritten readings go to a second file, partitioned by block. Both stay in memory up to 32 MiB.
A dry run of 7 million shuffled readings took 4.7 and 4.8 CPU seconds and 520 MiB before, and missed all 1 million duplicates. It now takes 11.7 and 10.8 s and 228 MiB.
Rejected without a trial: one parse of the files per partition, which is quadratic, and spilling every reading, which charges ordered files too.
An overwritten reading no longer carries the final value, so it counts as already stored if the cluster has any value. "Kept" now equals the number of conflicts.

## Rows in random order

Each window of a shuffled file spanned the whole time range, and read all of it.

| Option | |
|---|---|
| Sort all readings in a temporary file | It charges ordered files 37 bytes per reading too |
| One parse of the files per time range | Quadratic as well |
| **Defer the readings within a range of their series that an earlier window has read** | Chosen. They go to a temporary file, in partitions by time whose bounds come from a sample of the first pass. Ordered files defer nothing |

A partition that exceeds its expected size is compared in several windows, so a poor sample costs time and no memory. The results return to their blocks through a second file. All of it precedes the first write.

| A repeated import of 20 series, shuffled | Before | After |
|---|---|---|
| 1.2 million readings, seconds | 4.2, 4.3, 3.8 | 4.6, 4.0, 4.1 |
| 12 million (one run) | 100, with 384 MiB | 32, with 384 MiB |

## A deletion before a resumed import

The checkpoint and the batch IDs both say "written" for a reading that was deleted since. Comparing the acknowledged blocks too is not enough:
a batch that was applied but not recorded is a no-op under its old ID. New IDs for every run would let an import with `overwrite` undo a correction.
So a resumed import finishes under the old IDs, then compares everything and writes the absent readings under new ones. It costs one read of the imported range.

## What remains

- A write by another client between the comparison and the upload can [in some cases](bugs/import-overwrites-concurrent-write.md) be overwritten. The two are concurrent, so either order is legal.
- If the cluster refuses the later of two duplicate rows for its series limit, neither value is stored. The refused row is reported.
