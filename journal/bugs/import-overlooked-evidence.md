# The importer overlooked further evidence

**Found by** an independent model's test with new files on real processes. The rows marked as leads came from another model's reading, and were then shown with the parser.

| File | Was | Now | Test |
|---|---|---|---|
| `0010`, `010` and `OK` in a long table | Both codes became 10 | Stops, as in a wide table, unless all cells are integers of one width | `TestCodesInALongTableNeedAType` |
| A last line that is cut inside its time | A reading in 1970, or on January 3 | The row is rejected if it lacks a line break and its time is the shortest of the file | `TestTimeThatMayBeCutIsRejected` |
| Sections below `# Wind turbine 1` and `2`; a later `# Logger time zone:` or `TZ=` | Merged; shifted | Stops | `TestLaterLinesWithAnotherZoneOrSourceStopTheImport` |
| Concatenated TOA5 files of two stations (lead) | Merged, with one rejected row | Stops. A repeated first line is skipped | `TestConcatenatedTOA5FilesNeedOneStation` |
| The unit `seconds since 2000-01-01` | 30 years early | Stops | `TestNumericTimesOfAnotherEpochStopTheImport` |
| `Time (+01:00)` or `Time (Z)`; a zone line that is no exact name; `Time CET` with a zone other than UTC (lead) | The flag or another line won | The flag must agree with one meaning of the text | `TestZoneFlagMustAgreeWithAMentionedZone` |
| A directory `turbine=NULL`, or Hive's default partition (lead) | A turbine named NULL; no turbine | Stops, unless a flag settles it | `TestPartitionWithoutAValueNeedsAFlag` |
| An export with a row number in front | One series per row | Stops | `TestRowNumberBeforeAnExportIsNoLabel` |
| Files in milliseconds and in seconds, with `--precision ms` | The second in 1970 | Stops | `TestFilesWithDifferentUnitsNeedSeparateImports` |
| A repetition with `--bucket default` | Undid a correction | It has the same receipts | `TestDefaultBucketHasTheSameReceipts` |

**Cause.** Each rule covered one spelling, or one kind of table. None of the fixes selects a zone or a source; they only stop the import or reject a row.

**No bug.** With `--tags`, a cell `N/A` is stored as that tag value. Dropping it would let those rows overwrite the ones with an empty cell. The manual was wrong (`TestListedTagKeepsTheSpellingOfAMissingValue`).

**Cost.** A long table with zero-padded numbers needs `--numbers`. A whole last row with the shortest time needs a line break. A cut value or tag cannot be noticed.
A column that is named like a field can still hold the source: `TestKnownIssueMisleadingColumnNameMergesSources`.

**Regressions and gaps,** found by another independent model's test of these fixes. Any zone name with a slash counted as one with daylight saving, so `BST` passed with `Etc/UTC`. The offsets were those of the present year, which refused `EET` with `Europe/Istanbul` for 2015,
and `GMT+2` in July refused `Europe/Paris`. The check now uses the zone's real offsets in the year of the first row. Annotated CSV lacked the check for a cut time, and a row number that repeats passed as a label. The same tests have these cases.

The rules for zones, comments and last rows were replaced, and the known issues named here resolved: see [import-layout-rules.md](../import-layout-rules.md).
