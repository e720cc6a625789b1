# The importer overlooked six more things that a file or command states

**Found by** an independent model's test with new files. Each changed data with exit status 0.

| Effect | Cause | Fix |
|---|---|---|
| `TimestampUTC` or `Time CET` took the zone of a line above or of the flag; a later unit row changed the zone unnoticed | An uncertain zone counted as none | Any mention of a zone disables the line, and a contradicting flag or unit row stops the import |
| Blocks below `# Turbine No.: 1` and `2` were merged | The subject could have no punctuation | It may, and a name without a colon may end in a number. Such a line also stops the import if none precedes the header |
| A Parquet time of 24:00:00 was a day early, and one in UTC took the flag's zone | Formatting wrapped, and the type's zone was dropped | It is the end of the day, and another zone is refused |
| `composite_id` became a tag | `site` matched within a word | Only whole words and known compounds match |
| Times like `1.70407e+09` were stored | Only `E` counted as rounded | A column of only such values stops the import. Rejecting single ones would hit exact files too |
| After an interrupted `--restart`, the advised command overwrote a correction | The message ignored the flag | It says to omit it |

**Cost.** Such files need `--time-zone`, `--tags` or `--precision`. An abbreviation that is neither listed nor in brackets is still not recognized. A Parquet timestamp beside a time of day is still refused.

**Test.** `TestStatedZonesAndSourcesAreNotOverridden`, `TestParquetTimeOfDayKeepsItsDayAndZone` and `TestInterruptedRestartAdvisesToResumeWithoutIt`.

**A regression,** found by an independent model's test of this fix: narrowing source names for the choice of tags also narrowed the check of later lines, so blocks under `# Messstation Nr: 1` and `2` merged. That check now uses the wider `mayNameSource`; the same test has the cases. The same check found that `Time CET` was accepted with `--time-zone UTC`, which is now refused. Abbreviations are ambiguous, so they are not compared with any other zone.
