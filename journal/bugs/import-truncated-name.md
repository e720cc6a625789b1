# A truncated last tag overwrote another turbine

**Found by** an independent model's test on real processes.

**Symptom.** A file ended in `K1`, which the logger then continued to `K12`. The import stored that row under K1. The import of the complete file took the value for a correction, and both exited with 0.

**Cause.** Only a time was checked for truncation. A repetition distrusted only the readings of the continued row, not those of its truncated form.

**Fix.** Nothing shows the truncation until the file has grown. A repetition therefore parses the row as it was, and stops if a supposed correction is its value. `--restart` then repairs the reading.

**Failed attempt.** Rejecting an unterminated row that ends in a prefix of another name also rejected complete files that end in `K1` beside `K12`, as another independent model showed. Many editors write no final line break.

**Still open.** A reading of that row which overwrote none of the file's stays, since an import never deletes: `TestKnownIssueTruncatedNameLeavesAReading`.

**Cost.** Such a repetition parses the file once more if it finds corrections.

**Tests.** `TestValueOfATruncatedRowIsNoCorrection` and `TestLastNameNeedsNoLineBreak`.

**Two related faults,** from the same test, are in `TestTimeThatMayBeCutIsRejected`. A time truncated before `PM` was not the shortest, and was stored 12 hours early; it is now rejected if all others have a suffix.
Nanoseconds truncated to 10 or 16 digits counted as another unit and stopped the import; the unit is now chosen without that row.

The rules for zones, comments and last rows were replaced, and the known issues named here resolved: see [import-layout-rules.md](../import-layout-rules.md).
