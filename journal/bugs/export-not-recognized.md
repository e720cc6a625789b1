# Exports did not import back

**Found by** an independent model's reproduction on real processes. A line break in a tag's name, a sensor `WS z=80m` and strings padded with NUL each hid that a CSV file was an export. The `min` of a boolean was rejected.

**Cause.** The tests for other formats came first, the header was cut at the first line break, and aggregates had to be floats.

**Fix.** The header is parsed as CSV and tested first. An aggregate may be a boolean or a large integer. Text that starts with `PAR1` is no longer taken for Parquet.

**Test.** `TestRandomSeriesSurviveEachExportFormat` and `TestColumnRolesNeedEvidence`.
