# A truncated last tag overwrote another turbine

**Found by** an independent model's test on real processes.

**Symptom.** A file ended in `K1`, which the logger then continued to `K12`. The import stored that row under K1. The import of the complete file took the value for a correction, and both exited with 0.

**Cause.** Only a time was checked for truncation. A repetition distrusted only the readings of the continued row, not those of its truncated form.

**Fix.** An unterminated last row is rejected if it ends in an unquoted tag or field name that is a prefix of another in the file, also in annotated CSV.
Without such a name, nothing shows the truncation until the file has grown. A repetition therefore parses the row as it was, and stops if a supposed correction is its value. A reading of that row which overwrote nothing stays, since an import never deletes.
Rejecting every unterminated row would fail ordinary files, since many editors write no final line break.

**Cost.** A complete file that ends in `K1` beside `K12` needs a final line break. A CSV whose last column names the series is read once more.

**Tests.** `TestNameThatMayBeTruncatedIsRejected` and `TestValueOfATruncatedRowIsNoCorrection`.

**Two related faults,** from the same test, are in `TestTimeThatMayBeCutIsRejected`. A time truncated before `PM` was not the shortest, and was stored 12 hours early; it is now rejected if all others have a suffix.
Nanoseconds truncated to 10 or 16 digits counted as another unit and stopped the import; the unit is now chosen without that row.

**A regression,** found by another independent model: after the advised line break was added, the rejected row counted as possibly written, so an older stored value stopped the import. A repetition now parses the file as it was, and a last line that gave no row is new (`TestRejectedLastRowIsImportedWithItsLineBreak`). That costs another layout detection.
