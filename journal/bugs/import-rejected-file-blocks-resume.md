# An import with `--rejected` could not resume

**Found by** an independent model's reproduction on real processes. The same command failed because the file existed.

**Cause.** The file was created at the start.

**Fix.** It appears when the import is complete.

**Test.** `TestImportOutlastsFailuresAndListsRejectedRows`.
