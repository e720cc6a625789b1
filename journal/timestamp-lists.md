# A timestamp list per sample period

## Problem

A block had one timestamp list. A turbine with several sample periods therefore repeated their interleaving in the presence set of every field:
0.139 of the 0.969 bytes of a `fleet` reading, for 0.010 of entropy. A trial that took the groups from the generator gave 0.836.

## Design

| Option | Verdict |
|---|---|
| One list, and one presence set per group that its fields refine | Not built. By estimate 0.85 bytes, and a slow field would still decode the timestamps of the fast ones |
| A block per group | Not built. The blocks of a source would overlap in time, which the index and every reader exclude |
| Groups from the rows' field sets at the flush, which merges inherit | Not built. A flushed block has four rows of a slow field, and a wrong group would stay for good |
| **Several lists in a block, inferred by the writer from the presence bitmaps** | Chosen. Flushes and merges share it, and the result depends only on the block |

The writer encodes values at once and defers presence sets. The column with the most values starts a group. Another joins if that adds at most one *run* of absent rows per four of its values.
An outage is one run, whereas a slower period is one run per value. Two additions count the runs of 64 rows.

A group gets a list if the presence sets that it saves exceed the timestamps that it duplicates. The remaining columns share one list. Both sides are measured with the real encoder, and a block that would not shrink keeps the old layout.
That layout is the case of one list, so one reader serves versions 1 to 4.

## Result

`BenchmarkWriteStages`, 17 memtables, in bytes per reading:

| | Flushed | First merge | Dense |
|---|---|---|---|
| `fleet` | 1.314 to 1.120 | 1.098 to 0.936 | 1.018 to 0.890 |
| `vibration` | 1.586 to 1.531 | 1.564 to 1.511 | 1.540 to 1.487 |

`bench/storage.sh` with 8 hours of `fleet` gave **0.841** bytes per reading with rollups, against 0.969, and wrote 3.0 times that. A sample of `history` shrank by 4%.
The sizes of `tidy` and `narrow` are unchanged, and so are those of the four real files after a flush.

A rolling upgrade from 0.5.0 under load wrote only version 1 until the last node had restarted, and then version 4. It included catch-up by segments, and the data check and `verify` passed.
0.5.0 restored the backup from the mixed cluster, and refused the later one by its manifest version. If the format rises during a backup, the manifest has version 3, and 0.5.0 fails at the first segment of version 4.

## What failed

- Crediting each column with the whole presence set of its group made 8 of 300 random patterns 5 to 14% larger. A column that lacks a fifth of its values still needs a set. The estimate now counts half,
  and the longer entries. No pattern grows by more than 2%, except for one extra copy of the timestamps where later sources share them.
- Wrong guess: that the format alone would make merges faster. The merger still worked on the union of the lists, which it now had to compute: 9.6 ns before, 10.2 to 11.1 after.
  [merge-by-rank.md](merge-by-rank.md) has the merger that uses the lists.

## What is left

Of 0.841 bytes, 0.73 are values, within 5% of their entropy, and 0.042 are rollups. Timestamps as a grid and a jitter would save about 0.01 by estimate. So 0.78 needs smaller rollups and better value models together.
