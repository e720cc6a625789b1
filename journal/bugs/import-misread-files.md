# The import stored something other than the file said

**Found by** independent models' tests of `import` with the files of pandas, InfluxDB and loggers.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Each stop of a Parquet event log was 2 hours too long | Only the time column used `isAdjustedToUTC` | Every local timestamp needs and uses the zone | `TestLocalParquetTimestampFieldNeedsAndUsesTheZone` |
| An event's end was stored without the zone or date order of its file | It was a string like any other | It is stored as RFC 3339 with an offset | `TestEventEndKeepsTheZoneAndDateOrderOfItsFile` |
| `--schema` stored `Temp_11` under the new name of an absent `Temp_1_1` | A simplified name matched a column with its own entry | An entry matches another spelling only if no other entry fits it. Two `--rename` for one column are an error | `TestSchemaEntryOfAnAbsentFieldHasNoEffect` |
| `--schema` refused a file without a renamed, declared or ignored field | The entries became flags, which need their column | They are dropped if the column is absent | The same |
| A second header in annotated CSV swapped two sensors | Only plain CSV looked for one | Both use one check | `TestAnotherHeaderStopsAnAnnotatedFile` |
| An export with `p95` did not import | The list of functions has no percentiles | The parser of function names decides | `TestExportedPercentilesAreFields` |
| `__index_level_0__` of a filtered export became a sensor | It was a column like any other | It is ignored | `TestRowNumbersThatPandasAddsToAnExportAreNoSensor` |
| A migration put history in `wind/one_year`, and live data in `wind` | `autogen` was taken for every default policy | A dump does not state its default, so the import asks for `--default-retention-policy` | `TestDumpNeedsItsDefaultRetentionPolicy` |

**Cost.** A dump with a policy other than `autogen` needs a flag.
A query that names the former default policy must drop that name: the cluster has no setting for it.

## Regressions of the event's end

Another independent model's test found these in the fix above.

- `End (local)` got the zone of `Start (UTC)`, and the starts' date order overrode the one that the ends proved. An end now inherits a stated zone only if its name adds no unknown word and no `local`,
  and an order only if its dates do not contradict it. Otherwise it stays text, so `Alarm end` beside `Start (UTC)` does too (`TestEventEndKeepsTheZoneAndDateOrderOfItsFile`).
- That rule took `Alarm` in `Alarm end UTC` for a word that may negate the zone. `UTC` as the last word, right after the word for the end, now states it.
- A log that 0.6.0 had imported conflicted with itself in 1,200 ends. The comparison now converts a differing stored text as it converts the cell (`TestStoredEndInAnotherSpellingIsNoConflict`).

## Cut cells and hidden sources

A file cut at `18` of `1834.5` has the bytes of a whole file that ends in `18`, and a column `status` that names sources has the bytes of one that holds states.
So no rule can be right for every file, and asking always would cost ordinary files a flag. The import now uses the evidence that there is:

- The last cell of a file without a final line break is rejected if it is unlike all earlier cells of its column, and like the start of one (`TestLastCellIsRejectedOnlyIfItsColumnShowsACut`).
  An earlier attempt had rejected `K1` beside `K12`; the longer name must now recur, and the shorter one be new.
  Of 117 whole prefixes of three real files without their last line break, one was rejected: a `13` after 284 voltages with fractions.
  That was a regression, and another independent model's test showed it in ordinary files, also for a last `0`. A short fraction now counts only if a trailing zero or 50 distinct values show a fixed width,
  and a narrow number only if more digits would bring it near the earlier range. None of 201 whole files is rejected. The cost: `1834` of `1834.5` after a few values without a trailing zero is stored.
  `18` of `18.37` was stored in a column of varying widths. A number other than 0 without a decimal mark now counts after 1,000 numbers that all have one; the whole `13` above came after 284.
- A column named like a field needs `--tags` if names like `a` or `T1` rotate in it, and no other column names the device (`TestFieldThatRotatesLikeSourcesNeedsTags`). Words like `Run` and `Stop` may alternate.
- A line without a time stops the import if it has a word and a number in columns of numbers, or if the times start anew below it (`TestTitleWithoutATimeStopsTheImport`).

A cut within a fraction of varying width, and sources in irregular order under a field's name, still leave no evidence.
The 189 re-saved variants of four real files give the same results as before.
