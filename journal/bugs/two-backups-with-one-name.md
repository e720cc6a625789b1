# Two overlapping `backup --keep 1` commands removed every backup

**Found by** an independent model's test with a step of the object store's clock.

**Cause.** The step made one command take the other's lock for expired. Both had started in the same second, and chose the same name. The first published its manifest and removed the old backup.
The second overwrote that manifest, found its own files announced for removal, and withdrew the shared name.

**Fix.** After writing its pending copy, a command lists the copies and then the manifests, and fails if another has its name. At least one of two commands sees the other.
A random suffix was rejected, because users' scripts parse the names. A conditional upload was rejected, because not every S3 server has one.

**Cost.** Two listings per backup in a bucket. Both commands may fail, and the earlier backups then stay. A command of 0.6.0 does not check.

**Test.** `TestBackupNeverReplacesTheManifestOfAnotherCommand`.
