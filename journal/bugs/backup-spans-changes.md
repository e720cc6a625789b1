# A backup recorded a state from before its last copy

**Found by** an independent model's tests of retention and of upgrades.

**Kept series.** A selector was removed, the floor rose, and the selector was added again, all between the copies of two shards. The restore gave the first shard only the newest
settings, so it kept readings that had expired, beside the new floor.

The command now compares the shards' versions of the selectors, in the footers of the copied segments, and copies again while they differ. With one version, raising the floors is a step that each shard
could have taken. Versions that differ and do not change in a further round are the cluster's real state, and pass: failing there could block all backups after a forced recovery.
Replaying the changes in the restore was rejected, because no shard records them all. For that reason, backups of 0.6.0 still restore as before.

**Format version.** The manifest's version came from the first status. If the format rose during the backup, an earlier release would begin to restore files that it cannot read.
The command now fetches the status again after the last copy, also for `requires_tokens`. Format 7 has manifest version 5.

**Cost.** One read of a footer per shard, and one status. A further round verifies no file again, also after a rebuild of the directory.

**Tests.** `TestShardsOfABackupAgreeOnTheKeptSeries` and `TestManifestHasTheClusterStateAfterTheLastCopy`.
