# Zones, comments and last rows without interpreting prose

The problem: a dozen regular expressions read column names and comments as English. Each review found wording that they misread, and some stops had no flag that cleared them.
`Ortszeit statt UTC` was read as UTC, and the right `--time-zone` was refused. Sections under `# WEA 1 Nord` and `# WEA 2 Sued` merged.
A complete file that ended in `7/15/2024 0:00` lost that row, because the time was the shortest.

## Zones

| Option | Result |
|---|---|
| More patterns for negation, Britain and Windows | The previous release had to revert one |
| Only `--time-zone` sets a zone | `Time (UTC)` and the Kelmarsh file would need a flag |
| A bare `--time-zone` always wins | In a command with several files, the flag that one needs silently shifts another that says `Time (UTC)` |
| An allowlist; the flag must agree with every token; `--time-column` with `--time-zone` overrides (chosen) | Unknown wording stops, and every stop has a flag |

Agreement with *any* token would accept UTC for `Time (CET not UTC)`. The message recommends no zone, since the text may negate its token.
The cost: `Time (GMT/BST)` and `time_utc_plus_1` need both flags, and `MQTT_time` below a zone line needs one. Adding known words is safe, and `recorded_at_utc` got its words at once.
A stated zone used to precede the flag when another file of the command needed the flag. That now stops, so that no flag is silently ignored.

Wrong guess: that a zone alone in a bracket settles the heading. `Time (UTC+01:00) Amsterdam` and `Time (UTC+1) with daylight saving` were read an hour late in summer, where 0.5.0 had stopped.
Only known words may now follow the bracket.

## Text between rows

Any text between two data rows stops the import, whatever it says, and `--skip-comments` clears the stop. The lack of such a flag was the earlier objection.
A damaged row must still be rejected rather than stop the import, so the test is structural: it has a date, a time with more digits than letters, or a full set of cells of which most have values.
The first version accepted any leading digit, and any number among a full set of cells. Sections under `2. Anlage` or a spreadsheet's `Turbine,2,,,` then merged.
So did two TOA5 files of eight columns, whose titles also have eight cells. A line that starts like one above the data is now text, unless it has a time.
A line like `T2,Vestas,2000` in a table of three columns still counts as a damaged row: it is reported, with exit status 1, but stops nothing.
Concatenated files whose preambles differ, if only in the export date, now need the flag.

## The last row

Tests of length, suffix and offset became one comparison of token sequences. Seven spellings of six times, cut at every byte, give no accepted cut and no rejected complete time.
The plain rule missed `10:10:00.000000` cut before the offset that earlier rows without a fraction have, so times are also compared without the fraction.
A complete `10:00:02` after `10:00:01.5` was rejected, so a fraction is evidence only if the file shows that its width is fixed.
It now rejects a complete `+06` after `+05:30`, which is ambiguous.

A cut value or tag has the bytes of a complete file, and ordinary files lack the final line break, so it is stored with a notice. `--growing` is exact.
A read lease can detect a local writer, but needs ownership and misses copies. Modification times fail both ways. Neither was built.

## Hours in words

`10 bis 11 Uhr` beside dates that end in `00:00` became a tag. The stop for dates without a time of day now applies whenever all times are at midnight, except in the layout of an export, and also with `--tags`.
That replaced a search for hours within text, which stopped at `Stopped for 2h`.

## The schema

`--print-schema` prints the decisions, and `--schema` turns them back into flags, so there is one planner. Types and required tags, which have no flag, are applied in one step of it.
Every accepted case of the layout tests, and every random table, is imported again from its printed schema and must give the same rows.
A schema's time column does not count as `--time-column`: otherwise last month's zone would silently override a file that states another.
Wrong guess: that every decision should be printed. A detected `ms` put a later file in seconds into 1970, and a detected header line skipped rows above a repeated header.
Both are now detected in each file. The date order must stay, so a file that proves the opposite stops the import.
The roles of columns are still inferred from their names. Removing that would make ordinary files need `--tags`.

The four real files and 193 variants gave the same summaries and exit statuses as 0.5.0 in dry runs, with and without flags.

## Size and packages

The two redesigns removed about as many lines as they added, against an expected saving of 2,000. The comparison and the schema are new code, and the inference of column roles stays.
`importer/reader` now holds the formats and the layout, and `importer` the loading. Formats and layout share one package, because each format supplies the planner with its records and calls it back for annotated tables.

## Three inputs that passed without evidence

- A schema printed from a file with only `Bad` in a column stored later numbers as strings. Printing `mixed` instead would turn a message `404` into a number, so the import stops unless the type is declared.
- `T2,Vestas,2000` between rows counted as a damaged row because of its number. Only the time cell is evidence now. `--skip-comments` still reports such a line, since it may be a row.
- `# DST: on` beside a zone line was ignored. A name of daylight saving now asks for `--time-zone`, whatever follows it. Stopping at every unknown line was rejected: real exports have many.
  The same holds for a comment after the last row, or one that `--skip-comments` skips.
- A column without values was printed as a field, so a later file that named its sources there merged them. The schema now omits it, and that file stops.
