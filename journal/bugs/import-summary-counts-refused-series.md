# The summary counted refused series

**Found by** an independent model's use of the command. A series over the limit was reported as written.

**Cause.** Series were counted before the upload.

**Fix.** After a refusal, one more pass counts those with a stored row.

**Test.** `TestImportOutlastsFailuresAndListsRejectedRows`.
