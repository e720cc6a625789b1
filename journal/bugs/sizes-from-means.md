# Blocks and pages exceeded limits that only their readers checked

**Found by** an independent model's test of unusual values through HTTP.

| How it showed | Cause | Fix |
|---|---|---|
| After a backlog of lines with 20,000 fields, all three replicas called one merged segment corrupt. Backups failed, and advised deleting the readings | A merge charged each row the mean size of its input block. If the large rows came first in every input, one output block took all of them, and each level multiplied that by 16. The reader refused over 2^24 values | `rowSizes` has the real size of each row. The reader's limit is deleted, so such a block opens, and its next merge divides it |
| The same backlog with long strings took a node to 975 of 256 MiB | The same | The same |
| `latest` of 500 equal strings of 10,000 bytes got 503 from nodes without a replica | The page was sized from `len(Column.Text)`, which holds equal neighbors once. The page has each copy, and exceeded the frame limit | `Column.SumTextLengths` |

The reader's limit protected nothing that the page checksums do not: a block that passes them is one that a writer produced.

**Other limits of readers,** by reading. Rows per block, timestamp lists and compressed text have the same constant in the writer. `MeasureRow` and the chunks of `layers` count `len(Text)` rightly, since they bound memory that shares the strings too.
`AppendReadings` measures each string, and the change feed sends at most 16 per record.

**What remains.** One timestamp is never divided, so a block can exceed its size by one row. Dividing a block of 0.6.0 decodes all of it once, at 9 bytes per value.

**Cost.** `BenchmarkWriteStages`, two alternating runs on a busy machine, in ns per reading of the first merge: `fleet` 13.8 and 12.4 before, 14.0 and 13.2 after; `narrow` 45 and 44 before, 40 and 41 after. The stored bytes are equal.

**Tests.** `TestMergedBlocksEndAtTheirRealSize`, `TestOversizedBlockOpensAndIsDivided`, `TestLatestRowOfEqualStringsIsDividedIntoPages`.
