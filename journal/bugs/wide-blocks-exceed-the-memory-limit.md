# Blocks with many fields exceeded the memory limit

**Found by** two reproductions of an independent model on a real node with `--memory-limit 256MiB`.

| Input | Peak before, MiB | After |
|---|---|---|
| 1,360 lines of 65,536 fields | 491 | 239 |
| 100,000 new fields of one source, written and deleted 83 times | 330 in earlier runs | 237; 255 with only the first two fixes below |
| 170 timestamps with 393,216 fields each, near the limit on series | Not run | 250; 294 while each input buffered its whole block |
| 40 lines with 300 strings of 32 KB | 490, 476 with only the limit on columns | 246, 243 |

**Cause.** The limits of a block count values. A column takes 176 bytes before its first value, and a block of such rows has two to four values per column.

| Holder | Memory | Fix |
|---|---|---|
| Each input of a merge | 12 to 20 MB | It opens 2,048 columns at a time, and no longer decodes the last block of each field from the source's index |
| The encoded block of each input, if one timestamp has hundreds of thousands of fields | 2.6 MB | Of a block above 1 MiB, only the opened columns are read |
| The same, and its decoded strings, if a row has megabytes of them | Twice the row | A block above 3 MiB is opened 512 KiB at a time |
| The output of a merge or flush | 20 MB, and more if each row has other fields | Beyond 4,096 columns, values go to a flat list of 19 bytes each, which is sorted by field |
| A query's copy of a memtable's rows, here the deletion's preview | 52 MB, of which the class of queries learned afterwards | The same list |
| The line parser's scratch memory for a source's layout | 30 MB for good, uncharged | It is freed after a layout of over 16,384 fields |
| An idle reader's order of field names | 3 MB each | It is freed with the reader's other large buffers |

[The options](../memory-budget.md#blocks-with-many-fields) have the costs.

**The refusal in the 84th cycle** is no bug of its own. The source has then used its 8,388,608 [field indexes](deleted-fields-keep-memory.md), and the answer names that limit.
A reproduction that runs for 160 s ends there on a fast machine, before and after this fix.

**What remains.** A merge's output holds one whole encoded block. Its inputs do too if they are objects or damaged. Strings that compress well are bounded only by the 2,048 columns.
A running rollup job or query keeps the catalog that it began with, also after a deletion has replaced it. That was 60 MB in the second case. No class is charged for it, but it shrinks the caches as uncharged heap.

**Tests.** `TestMergeOfWideRowsStaysWithinItsMemoryBound`, `TestLargeBlockIsReadInPartsThatBufferOnlyTheirColumns`, `TestReadOfWideRowsInAMemtableNeedsNoColumnPerField`, `TestCacheKeepsNoScratchMemoryOfAWideLayout`, and for the results `TestWideSourceKeepsItsReadingsThroughFlushesAndMerges`.
The storage tests also passed once with one column loaded at a time, which sends nearly every block through the new code.
