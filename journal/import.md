# Import

The problem: load files as people save them, exactly, resumably, in bounded memory, and near the cluster's own ingest rate.

[import-conflicts.md](import-conflicts.md) and [import-layout-rules.md](import-layout-rules.md) record two later redesigns.

All timings are single runs on a shared 32-core machine with a load average of 12 to 45, so CPU times are inflated and vary by tens of percent.
The cluster had three nodes of one core each and 24 shards; the importer had two cores.

## Decisions

- **Binary batches, not line protocol.** Line protocol cannot carry NaN, infinities or a source without a measurement, all of which an export has.
  Parsing on the client also gives a dry run and line numbers without a cluster.
- **Resuming by batch ID.** An ID from the content alone would make a deliberate second import a no-op. So a random import ID lives in a
  state file until the import completes. The file's count of acknowledged batches is only a shortcut. It is keyed by the cluster's ID, not its URL:
  otherwise an import into a rebuilt cluster would skip rows.
- **Own CSV scanner.** `encoding/csv` turns CRLF inside quotes into LF, which breaks an exact round trip, and does not end lines at CR.
- **The file name is the default measurement.** With a fixed default, two masts' files without a tag column would overwrite each other unreported.
  Monthly files need `--measurement` (see the last section). For the same reason a constant text column becomes a tag: the file may be sorted by it.
- **Text columns are not all tags.** The Kelmarsh events would get a source per end time and duration.

## Counting duplicates

Keeping a hash per reading is unbounded. Instead the first pass keeps a time range per series. Only a reading inside its range is a candidate, and a second pass
compares candidates. A sorted file has no second pass. Wrong guess: that the second pass would be rare and cheap. With 5% late rows it was over half of all CPU.

Dry run of 13.4 million `tidy` readings on one core, in ns per reading:

| | CSV | Line protocol |
|---|---|---|
| Second pass filters by timestamp, then looks up each reading | 496 | 666 |
| It filters by source and timestamp before parsing values; short decimals skip the general cell parser; plain lines skip the reference decoder | 133 | 217 |

Those three changes were measured only together. In the first profile the lookups were 51% (CSV) and 42% (lines) of CPU, and the reference decoder's fields 21%.
One map per candidate row instead of one entry per reading, with pooled chunk buffers, then took the 2.1 GB line import from 30.1 to 27.1 CPU seconds while checking about 1.9 times
as many duplicates. That difference is within this machine's noise.

## Rates

| Job | Readings | Wall, s | Client CPU, s | Server CPU, s | Client memory |
|---|---|---|---|---|---|
| Import La Haute Borne, 1.9 MB | 137,000 | 0.35 | 0.47 | 0.30 | 49 MB |
| Export it as CSV | 137,000 | 0.06 | 0.15 | 0.05 | 22 MB |
| Import wide CSV, 2.1 GB, 1.9 million series | 375 million | 52.5 | 53.0 | 31.3 | 950 MB |
| Import line protocol, 2.1 GB | 102 million | 31.2 | 27.1 | 17.6 | 516 MB |
| The same file through `curl`, 4 MB at a time | 102 million | 18.6 | 14.0 | 10.5 | |
| Import an exported CSV, 646 MB | 9.9 million | 16.4 | 16.0 | 19.0 | 132 MB |
| The same as Parquet, 11 MB | 9.9 million | 13.2 | 17.8 | 17.9 | 293 MB |
| The same as lines through `curl` | 9.9 million | 23.0 | 5.3 | 27.9 | |
| Export CSV, 6.5 GB | 99 million | 10.7 | 10.8 | 12.6 | 22 MB |
| The same through `curl` | 99 million | 11.5 | 8.4 | 12.4 | |
| Export Parquet, 112 MB | 99 million | 44.5 | 0.7 | 37.2 | 23 MB |

Client CPU includes the pipeline around the command (`split`, `wc`).

Left open: an export has one reading per row, which costs the cluster about 20 times more per reading than a wide row. Merging the rows of one source and
timestamp before sending would help short series, but not a series that fills a batch by itself. It was not tried.

## File variants

275 generated variants of five samples were imported and read back. They found one wrong guess, a constant `Remarks` column that became a tag, and led to
reading an identifier written `12.0` as `12`. The remaining differences are names and strings that are stored as the file spells them, and added columns.

## The executable's identity

A checkpoint belongs to one build, which was identified by the executable's size and modification time. On two cores the resume test failed once: a parallel `go build` touched the unchanged
executable, so the interrupted import started anew, which would have overwritten later corrections. The identity is now a hash of the executable's content.

## Guesses that changed data

A review found nine files that were imported wrongly with exit status 0. Most had one cause: 2,000 rows decided the role of a column for the whole file. `Power` read `I/O Timeout` in all of them, was constant, and became a tag.

| Option | Result |
|---|---|
| Always require `--tags` and `--measurement` | No guess at all, but every documented command breaks, including those for files that leave no doubt |
| Check the guess during the upload | Free, but the rows before the first contradiction are already stored in the wrong series |
| A first pass over the doubtful columns (chosen) | Nothing is written before the decision. `--tags` skips most of it |

The pass keeps, per column, the distinct values seen under the first 2,000 rows' keys, so it finds a second source in a file that is sorted by source without storing every key.
A column is a tag if it is constant, or multiplies those keys by 1.5. It is a harmless field if the series determines it, as a signal does its unit. Anything else that could name a source stops the import.

- Wrong guess: taking the leftmost column that separates rows. A state column left of the turbine also separates some. The one that separates most now goes first.
- Two guesses were removed, because the same name gave another series than `/write`: Unicode normalization, and `12.0` as `12`.
- Annotated CSV states everything, so it bypasses detection.
- The file name stays the default measurement, but a `latest` query for the file's first series finds them under another. The earlier claim that forgetting `--measurement` "loses nothing" was wrong: a corrected file doubled the energy.
- parquet-go 0.32 fails on a Snappy page without bytes, which parquet-java writes for nulls. Reading column by column lets the importer count those nulls from the page header. Arrow's reader would have handled it, as a second large dependency.

That left two cases, which "What a file cannot settle" takes up.
Events that share a second, as a quarter of Kelmarsh's do, stay under the factor of 1.5, and are reported as overwritten.

230 variants of four samples then gave no silent misreading: the differences were names and strings stored as spelled, and added columns.

The first pass runs on one core. Dry runs on four cores, three each, old and new alternately, wall seconds (CPU seconds):

| File | Before | After |
|---|---|---|
| La Haute Borne, 1.9 MB | 0.08 to 0.09 | 0.13 to 0.14 |
| Wide, 229 MB, 32 million readings | 0.79 to 0.99 (2.0 to 2.1) | 1.59 to 1.66 (2.7 to 3.0) |
| Long with a detected tag, 126 MB, 5 million readings | 0.77 to 0.85 (1.9 to 2.4) | 1.65 to 1.97 (2.9 to 3.3) |

## Splitting on 413

Resending only the refused block in parts would be wrong: later blocks may already be stored, and its rows would then overwrite their corrections. So the importer waits for all pending blocks, and
sends all of them again in order, a quarter the size and under new IDs. The size is saved first, so that a resumed import uses the same IDs.
Through nginx's default limit of 1 MiB, 6.4 million readings met 12 refusals and took 1.3 s.

## What a file cannot settle

### An integer column whose sources never share a timestamp

No test on the content can be right. Take any table with a state column that holds 1 and 2. Assign each row to turbine 1 or 2 by that cell: the result is a valid log of two turbines, with the same bytes.
So the only choice is which side has to give a flag. A wrong field merges sensors silently, and a wrong stop costs one flag.

| Option | Result |
|---|---|
| Stop at every integer column that changes | No merge, but the met mast's pressure `P2m` (933, 934, 935) and every `rpm` stop |
| Stop only if the values alternate | Misses a file that is sorted by source |
| Compare the other columns' continuity within and across the candidate's values | Not built: a state changes the power as much as a turbine does, and neighbors have the same wind |
| Stop unless the name or the values speak for a field (chosen) | The four real files need no new flag |

What speaks for a field: a name like a state or a quantity; a negative or fractional value; under a quarter of the cells repeating; or the shape of a state. That shape needs all of: a position after a measured column,
more repeats of the previous cell than changes, a return to an earlier value, and a time axis that does not start again at the changes.

Still merged, and undecidable by the argument above: sources that take turns in long runs, never overlap in time, and are numbered in a column after the measured ones; a source column named like a state or a quantity;
and sources that mostly have a single row, which look like record numbers.

### A later file of the same name

Another turbine's `data.csv` and the first one's next month can have the same bytes, and so can a correction. The path does not help: months have directories too, and downloads reuse one path.
So the import stops if the series exist and no tag names a device. `--tags Code` and a `farm` column do not name one, since two turbines' event logs share both.

Importing the same file twice needs no flag, because it changes nothing. A receipt in the state directory could show that, but would be wrong after a deletion and absent on another machine. The importer compares the file with the stored readings instead.
Two devices with identical readings then count as one, and so do two farms' turbines with one name and no other tag, as they do in a write.

### All series, not a sample

The check for another measurement read 64 sources and 16 fields, passed as soon as one series existed under the file's own name, and missed series whose clock was ahead. It now takes one more parallel pass over the file,
and one `latest` query per 4 KiB of field names. `--measurement` skips both.

### The measurement `_`

An export writes `_` for an absent measurement, and the importer read every `_` that way, while a write keeps it. A marker tag would have made exports of Prometheus series invalid for other databases. A comment is ignored by every parser,
so the export now announces the stand-in, and withdraws it before a real `_`, which keeps concatenated exports exact.

### Files written to mislead it

170 variants of three samples, imported into a node and read back, gave no silent misreading. About 40 small files written against the rules above gave six:

| File | Was | Now |
|---|---|---|
| A text column that reads `Run` for the whole month | A tag, so next month's `Stop` split the sensor | Stops. This removes the guess that constant text is a tag, except under a name like `id` and among the labels of a wide export, whose test found that omission |
| Two heights, `10.5` and `20.5`, or `true` and `false`, at each timestamp | One overwrote the other, since only text and integers were profiled | Stops. Every column is profiled, so a table of floats now takes the first pass too |
| A leading integer column whose sources have one row each, some at one timestamp | Taken for a correction | Stops |
| A source name only in its first row, from merged cells | A sparse field | Stops |
| Empty cells in `turbine` | All such rows shared one series | Rejected |
| `temp_probe` with 1 and 2 | Passed as a quantity | Stops |

Left as they are: sources with fractional or clock-like names (`1.1`, `01:02`) that never share a timestamp, which the same argument makes undecidable.

The cost: a dry run of 12 million floats (93 MB) on four cores, old and new alternately, took 0.63, 0.65 and 0.66 s before and 0.94, 1.03 and 0.93 s after. `--tags` skips that pass.

### Three more silent cases

Each test failed before its change.

| File | Was | Now |
|---|---|---|
| Unquoted `1E5` in a column without fractions, or `0010` among text | 100000 and 10 | Stops, or rejects the row if it follows the sample. `1e+05` and `1.0E5`, as programs write numbers, need no flag |
| Sources `A`, `B` and `1.5` that never share a timestamp | One fraction made the column a measured one, which merged them | Stops unless the name is a quantity's, or 80% of the distinct cells are numbers |
| A short row of the source `#3` | Skipped as a comment | Rejected, because a later cell is a number or a date |

### Integers that are plainly measured

Stopping at recurring integers hit ordinary files. Of 28 tables in the layouts of common loggers and SCADA exports, 15 stopped, against 4 in 0.3.0: a humidity in whole percent, a voltage, a wind direction.
Of the 36 signals of La Haute Borne and the met mast, each rounded to a non-negative integer and named `x`, 35 stopped.

| Option | Result |
|---|---|
| Accept a column with many distinct values | Merges a fleet of many numbered turbines |
| Accept steps that are small against the column's range | One distant number, as in 1, 2, 3, 9999, makes all other steps small |
| Accept a cell that is closer to its predecessor than to a random earlier cell (chosen) | The distance of identifiers means nothing, whatever their distribution. 2 of the 36 signals still stop: the pitch and the vane angle |

Sources that report in the order of their numbers are close too, so the test also requires steps in both directions and a regular time axis. It only clears a column that no other rule suspects.
Names like `V1` beside `V2` also speak for fields, and the vocabulary grew. `kWh` and `OPCQuality` had been split into the wrong words.

Text that changes or is constant under an unknown name still stops. `component=gearbox` and `operation=Run` cannot be told apart, and either error changes series.
Of the 28 tables, 7 still stop: three for text, one for a column that does name the source, one for a battery level that only falls, and two for uniformly random values.

Following each refusal's advice found one that split a sensor. History without `farm` was told to take the `--measurement` of the live series, which skips the check. The message now lists that series' tags.

## Evidence or a stop

Each review above added a rule, and the next found files that the rules misread. This design replaces the sample and most of those rules.

- **Every count comes from the whole file.** One pass surveys each column: types, codes, decimal marks, date orders and units. A second parses each time, checks the rows without one, and samples the keys by hash, so no part of the file weighs more than another.
  Only the separator and the header still come from the first 2,000 records, and the second pass stops at a later header.
- **Content can turn an answer into a stop, but should not turn a tag into a field.** Otherwise a month and its one-row correction get different series. So a constant `id` is no tag, and text that a tag determines, such as a unit, is no field.
  The exception is `Mast`, `Sensor` and `Inverter`: a tag above text, and a field above many fractions.
- **An unknown name needs proof.** A tag needs a nearly full grid of values and timestamps. A field needs fractions that seldom repeat. The rules for states, continuity, signs and numbered siblings are gone.
- **The last word of a name counts.** `power_station` had passed as a quantity.

The four real files import as before, with the same layouts and counts. That took four words (`spd`, `prcp`, `tot`, `batt`) and names with a height, such as `P2m`.

Of 400 random tables, 0.4.0 gave neither the truth nor a stop that names a flag for 59. Larger runs of that test corrected the new rules twice: `code` passed as a field beside a measured `Yaw error`, since that name made the table an event log, and a mostly empty state formed a grid by chance.

### What no importer can decide

Each pair has the same bytes. The manual asks for `--tags` in these cases.

| Taken for | Could be | Why no stop |
|---|---|---|
| A field `status` or `level` | Sources of that column that never share a timestamp | Every table would need `--tags` |
| Fractions that seldom repeat | Sources with such names and one row each | Likewise |
| A row number `id` beside `turbine` | Sensors of that turbine with one row each, at different times | Most database dumps would stop |
| A tag `Turbine` with a few integers, or `Inverter` with text | A state of that device | The name is the only evidence that a tag can have in a file of one source |

### What it costs

Dry runs on three cores of a busy machine, 0.4.0 and this design alternately, in wall seconds:

| File | Before | After |
|---|---|---|
| Wide CSV, 94 MB, 12 million floats | 0.94, 0.77, 1.00 | 1.82, 1.89, 1.61 |
| Line protocol, 82 MB, 6 million readings | 0.42, 0.47, 0.51 | 0.81, 0.89, 0.77 |

### Found by reading the new rules

`24-Jan-01` was read as the year 2001, `13.01.2024` proved the order of `02/01/2024`, `time_ms` could be taken for seconds, and a spreadsheet's `1.70407E+12` was stored as if exact.
A `turbine` column without any value gave series without that tag, and a handwritten `_measurement,rpm,timestamp,wind` passed as a wide export although its rows were not sorted as one. `T10:00-10:15` still passed as an offset, and a column of `AM` and `PM` formed a grid. Each now stops.
