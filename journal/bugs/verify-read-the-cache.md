# `verify` passed on a damaged replica

**Found by** an independent model's test of the operator's tools, on real processes.

**Symptom.** `status` showed a damaged sole replica and every backup failed, but `verify` passed, and so printed no remedy.

**Cause.** The digest read the series through the caches, and ignored the file's mark. It also never read the batch IDs, or most rollup files.

**Fix.** The digest first verifies every page of every file, with the code of the scrub, and fails for a marked file with the error that a backup gives.

**Cost.** One more sequential read of each replica's files per `verify`. Like the scrub, it reads through the operating system's page cache, because evicting that would slow the dashboards.

**Test.** `TestDigestFindsDamageInEveryPage`.
