# The new import rules still accepted weak evidence

**Found by** an independent model's attempt with new files, on real processes. Each of these ended with exit status 0.

| File | Was | Cause | Now |
|---|---|---|---|
| `_measurement,timestamp,turbine,power` | Turbines merged | Its shape alone made it a wide export. The fix of wide exports had introduced this | Without `_types`, a value column that may name a source needs `--tags` |
| `"1,037"` beside one alarm `"12,45"` | 1.037 | Only the reading as thousands needed proof in its own column | The other needs it there or in a measured column |
| An unparsed `timestamp` beside `received_at` | Stored at the upload time | Only parsed columns were candidates | Stops |
| `Date` and `End time` or `Hour Ending` | Midnight | The exception for an interval's end applied without a start | Stops |
| `# Farm: South` above a second part | Two farms' turbines merged | Any turbine column excused a changed statement | Only a tag of that name does |
| A pivot that is regrouped by `_measurement` and `farm` | Turbines merged | Only `_measurement` showed a regrouping | `_start` and a source's name do too |
| An export below `host=backup1/` | A second copy of each series | Directories applied to exports too | Needs `--ignore` or `--add-tag` |
| Two stray quotes | The rows between them became one string | It is valid CSV | Stops if an enclosed line has a valid time |
| 5,000 recurring sensors in `id` | Taken for row numbers | Counting ended at 4,096 distinct cells | Those cells are counted to the end |
| A column of `a.m.` and `p.m.` | A tag | Only `AM` and `PM` were known | Stops |

The same model saw four more cases once each, which are fixed too: `1201240950` passed as Unix time, `Turbine (2 MW)` as a quantity, a zone line overrode `Time (CET)`, and an annotated `5i` was a string.
One stays: a file of a single day with `24-Jan-15` has the same bytes as one of 24 January 2015, and is read as that documented spelling.

**Cost.** Some real wide exports need `--tags` to import back.

**Test.** `TestWeakEvidenceStopsTheImport` and `TestDirectoriesChangeNoLabelSilently`.
