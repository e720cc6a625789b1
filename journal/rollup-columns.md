# Columns in rollup chunks

## Problem

A record of one reading took 5 to 7 bytes as varints, against 1.1 to 1.3 in a segment, so 10-minute data grew 4.1 to 5.4 times when it expired. A record of several readings took up to 42.
`BenchmarkRollupSizes` reproduced both, and the reported 6.8 bytes per reading: one reading a day at irregular milliseconds.

## What was built

Chunks of 24 or more records use the block codec, field by field. Updates write 1 to 6 records per series and keep the varints, so only merges and final files changed.
Extrema that equal the first or last reading are left out, and M2 is predicted from all four known readings. The sum is not predicted, because a mean would then have to decode the readings.
Final files also store equal times once per source.

| Bytes per reading | Segments | Derived: rows | Columns | Final: rows | Columns | Also shared times |
|---|---|---|---|---|---|---|
| La Haute Borne | 1.28 | 0.34 | 0.19 | 6.95 | 1.49 | 1.49 |
| `history`, 10 minutes | 1.17 | 0.17 | 0.08 | 4.74 | 1.20 | 1.20 |
| `fleet` | 1.05 | 0.033 | 0.024 | 0.026 | | 0.017 |
| `tidy` | 0.33 | 0.023 | 0.012 | 0.018 | | 0.008 |
| Every minute | 1.10 | 0.41 | 0.24 | 2.10 | 1.07 | 1.07 |
| Every hour | 1.12 | 1.02 | 0.51 | 4.86 | 1.28 | 1.28 |
| Every 6 hours | 1.12 | 5.97 | 1.77 | 5.87 | 1.29 | 1.29 |
| Four a day, irregular | 1.90 | 8.98 | 6.04 | 6.87 | 4.44 | 2.08 |
| Every day | 1.14 | 5.87 | 1.30 | 5.88 | 1.30 | 1.30 |
| One a day, irregular | 1.92 | 6.87 | 4.45 | 6.88 | 4.45 | 2.09 |

A short history gains nothing, because no chunk reaches 24 records: `BenchmarkWritePath/narrow` has 0.33 bytes of rollups for 0.30 of segments, before and after.

## Time

The machine's load average was near 200, so single runs differed by 50%. These are the CPU µs of all summaries by day, as rows/columns: three rounds in one process, each the least of 270 alternating runs.

| | | | |
|---|---|---|---|
| `history` | 425/388 | 380/348 | 380/345 |
| Every hour, 2 years | 3219/2936 | 4904/4206 | 3237/2949 |
| Every day, 2 years | 917/672 | 806/645 | 787/672 |
| La Haute Borne, 34 days | 156/178 | 244/275 | 219/244 |

The last row's chunks are short, and its printed floats are slower to expand than to read as varints. `BenchmarkYearQueries/10m`, which does not finish its merges, took 69 to 108 µs per source against 72 to 103 for one sensor of 250 sources, and 106 to 135 against 76 to 111 for one source.
It ends with 6 rollup files instead of 2, since their sizes decide the merges; in its profile, decoding is faster and reading the files slower.
`BenchmarkWriteStages/fleet`, whose update writes no columns, took 10.4, 9.6 and 9.7 ns per reading for rollups, against 10.6, 8.9 and 11.4. `BenchmarkChunkLayouts` encodes a record in 105, 236 and 30 ns, against 75, 246 and 33.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| A day of under 16 readings gets a stale record, so queries read its readings. It is the commit "Experiment: omit the records of days with few readings" | Derived rollups take 0.05 to 0.19 bytes per reading. Four readings a day get faster: 4.1 to 2.9 ms | One reading a day gets slower: 1.2 to 2.6 ms. Beside dense series, a year would open every segment, and with tiering it would need the object store |
| Chunks of 2,048 records | Final rollups take 0.89 to 1.01 times the segments | A short query decodes 8 times the records. It would need a decoder that fills only a range of them |
| Shared times in the files of days | Most of the excess of irregular data, by estimate | Those files are ordered by field name, so one sensor would take a second read per turbine |

## A side effect

A rebuild estimated a series' density from the bytes of its final records. A constant series now has hardly any, and would have lost its hours. The rebuild now counts the readings.
