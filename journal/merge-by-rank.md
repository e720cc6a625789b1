# Merging by rank, and the other costs of stored readings

## Problem

With [timestamp lists](timestamp-lists.md), a first merge of `fleet` still expanded each presence set to positions, scattered each value to its row among all rows of the block, and closed the gaps again.
That was 28% of the merge, and the array of cells did not fit the L1 cache.

## Design

A presence set stays the short list of absent rows that it is stored as. Each list of each input becomes a sparse bitmap of output rows, once per pass, and a column clears its absent rows in a copy.
A value's final index is the rank of its row in the union of the bitmaps. `PEXT` and `VPEXPAND` store up to 8 values at a time there, and the portable loop copies runs.

Merging each group on its own was not built. The inputs disagree about the groups wherever a field has an outage, and the bitmaps need no agreement.

## Result

`BenchmarkWriteStages`, the least of 2 to 5 iterations, in ns per reading and replica. The version before the lists and this one ran at the same time on two cores of a busy AMD EPYC, three times with the cores exchanged.
Equal positions in a cell belong to one run. The scan aggregates the dense file by 61 s.

| | | Flush | First merge | Rollups | Dense merge | Scan |
|---|---|---|---|---|---|---|
| `fleet` | Before | 13.5, 10.1, 11.3 | 10.6, 7.3, 9.1 | 8.3, 6.8, 7.8 | 10.8, 9.6, 10.1 | 6.0, 5.3, 5.9 |
| | After | 13.2, 9.7, 10.7 | 8.5, 5.9, 6.7 | 6.6, 5.6, 6.4 | 8.6, 6.8, 8.7 | 4.2, 3.6, 4.1 |
| `fleet`, AVX2 | Before | 15.2, 17.2, 14.4 | 12.7, 13.6, 11.9 | 8.1, 9.7, 8.6 | 16.3, 18.2, 16.4 | 7.0, 8.0, 6.6 |
| | After | **15.5**, 16.0, **15.3** | 9.2, 10.8, 10.5 | 7.3, 7.6, 6.7 | 11.6, 12.5, 11.7 | 5.1, 6.1, 5.0 |
| `tidy` | Before | 6.0, 5.9, 3.7 | 3.3, 3.5, 2.6 | 3.9, 3.8, 3.7 | 4.6, 4.2, 3.4 | 3.3, 3.5, 2.8 |
| | After | 4.7, 5.2, **4.0** | **3.8**, 3.2, 2.6 | **4.4, 4.6**, 3.3 | **4.7, 4.6, 3.5** | 2.9, 3.4, 2.5 |
| `tidy`, AVX2 | Before | 5.1, 6.9, 6.7 | 3.7, 5.2, 4.1 | 4.0, 5.0, 4.2 | 7.4, 9.1, 9.0 | 3.2, 4.2, 3.6 |
| | After | 4.5, 6.7, 6.2 | **3.9**, 5.1, **4.8** | 4.0, **5.3, 5.1** | 6.0, 7.1, 7.4 | 2.9, 3.6, 3.2 |
| `narrow` | Before | 50, 50, 53 | 30, 23, 32 | 28, 26, 31 | 15, 12, 16 | 9.7, 9.2, 10.4 |
| | After | **52**, 39, 53 | 24, 20, 28 | 25, 19, 28 | 10, 7.5, 9.7 | 9.2, 6.7, 9.6 |
| `vibration` | Before | 5.2, 7.4, 5.7 | 10.4, 13.7, 9.2 | 20, 21, 18 | 29, 34, 27 | 16, 16, 17 |
| | After | **6.7**, 6.8, **6.1** | **11.0**, 8.8, 8.8 | 18, 18, 19 | 20, 20, 16 | 15, 13, 14 |

Bold runs were worse. On `fleet` the merges and the rollups gained about a fifth, and the scan 30%. **The flush gained only 4%,** because inferring the groups costs what the shorter presence sets save. `tidy` is within the noise.

## Each change

| Change | Gain |
|---|---|
| Merging by rank, with the next two rows | First merge of `fleet` 9.8 to 7.6 ns, dense 9.7 to 8.4. It cost `narrow` about 25% at first |
| The union of the lists with sentinels, and four lists in registers | 6.6% to 4.4% of a first merge |
| Batch records merge in runs | 10% to 5% of it |
| A subset with few absent rows joins its group without a count of runs | 5.5% to 2.6% of a flush |
| `PEXT` for a presence set within its list | Its loop was 2.5% of a flush and of a merge |
| The entropy rules out a Huffman code before it is built | Building was 25% of a dense merge of `vibration`. The files are the same |
| An AVX2 kernel for the fit of the linear model | Its loop was 14% of a dense merge without AVX-512 |
| The linear decoder keeps three values in registers | 2.57 to 2.24 ns per value |
| A source with the timestamps of the previous one reuses its row order, and a repeated string stays encoded | Those steps were about 28% of a first merge of `narrow` |
| Readers with random access also keep up to 1,024 shared timestamps | Decoding timestamps was 28% of the rollups of `narrow` |
| A block above 256 KiB is read in windows of 16 KiB instead of by column. The table lacks this | `vibration`: rollups 15.4, 14.6, 16.8 to 8.1, 7.3, 10.6 ns; scan 10.8, 11.7, 12.9 to 5.4, 2.9, 3.0 |

## What failed

- Copying eight consecutive timestamps at a time for a column with few gaps: 0.49 to 0.60 ns per value against 0.31 to 0.52 for the plain gather.
- Decoding the rows of a small block row by row, with the last string kept in a word: 0.93 s of the profile against 0.62. `OK (0x0)` takes ten bytes with its header.
- Comparing that string a word at a time instead of by a call per row: 0.55 s against 0.44.
- Wrong guess: that the linear decoder waited for its stores. Each value waits for a multiplication, two additions and a shift, which is 6 cycles. It remains a third of a scan, and less needs another predictor.

## What is left

In one running node with 6 shards and 4.2 million `fleet` readings/s, a flush took 8.4 ns per reading, against a floor of 6.4. Its profile is flat: encoding values 25%, parsing rows 20%, listing and copying rows 16%, the kernel 10%, lists and presence sets 9%.

Blocks that hold all one-field sources of a turbine were not built. A flushed `narrow` source costs about 700 ns for 9 rows: 45% per row, 16% to encode its values, and 16% for its header and directory entry. Only the last part would go.
In a first merge about a third would. That is roughly 90 ns per reading over three replicas, of 2,400, for a second way to address a series in every reader. The cost per row goes only if the rows are joined before the log.
