# An import gave up before `--timeout`

**Found by** an independent model's reproduction on real processes. It failed after 8 s without a majority.

**Cause.** The check of stored series had only the client's few attempts.

**Fix.** It repeats until `--timeout`.

**Test.** `TestImportOutlastsFailuresAndListsRejectedRows`.
