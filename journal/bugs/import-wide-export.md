# A wide export imported as a second copy

**Found by** an independent model's reproduction on real processes. Guards and the prefix `label:` stayed, and a tag `height=80` became a field. Integers came back as floats.

**Cause.** The wide form went through the detection for foreign files, and had no types.

**Fix.** The importer recognizes it, if every cell shows its type, and otherwise by a last column `_types`, which the export adds only then. Types in the header were rejected: they rename columns, and one series can hold several types.

**Cost.** Some wide tables have one more column. A wide file of 0.4.0 still gives floats for small integers.

**Test.** `TestRandomSeriesSurviveEachExportFormat`.

**A weakened test hid a regression.** When wide exports began to ask for `--tags`, the test skipped them all: 70 of 600. Following the advised flag showed that it sent the file through the detection for foreign tables,
which refused a label named like a sensor, or one that starts with `#`. A `--tags` that lists exactly the columns before `timestamp` now keeps the export's exact reading.
The test follows the advice, requires the same readings, and bounds the count. It also predicts which names line protocol must refuse.
`generateTable` had likewise given `--precision` to every Unix time; now only to the one table whose times all read as dates.
