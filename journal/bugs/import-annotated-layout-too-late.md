# An import wrote before it refused a layout

**Found by** an independent model's reproduction on real processes. 500,000 readings were stored before the second file stopped the import.

**Cause.** Annotated tables, a second CSV header and a dump's second database were examined during the upload.

**Fix.** Every file is read completely first.

**Cost.** One more pass over the file.

**Test.** `TestLaterTablesAreCheckedBeforeTheFirstWrite`.
