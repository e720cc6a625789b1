# A backup that spanned the raise of the format version failed

**Found by** an independent model's test of a rolling upgrade on real processes.

**Symptom.** A `backup` right after the last restart failed, and asked for the command of the cluster's release, which it was. A repetition succeeded.

**Cause.** The command sends `format_version` only if its first status has version 5, since earlier nodes refuse it. The nodes check their present version for each shard.

**Fix.** After a failure, the command starts over once if the same cluster's version has risen. It reuses the copied files.

**Rejected.** Adding the parameter midway: the manifest would keep fields from the earlier status.

**Cost.** Such a backup first spends about 4 s on refused attempts, and prints only the bytes that its second pass copied.

**Since version 5 is the minimum,** the command always sends `format_version`, so the restart is deleted. It refuses a cluster below that version.
Without that check it backed up a 0.2.0 cluster, which ignores the parameter, into a manifest that 0.2.0 cannot restore and that omits the need for tokens.

**Tests.** `TestBackupSucceedsIfTheFormatVersionRises` and `TestBackupOfAClusterBelowTheMinimumFormatIsRefused`.
