# `backup --keep` removed what others needed

**Found by** the journal's own account, and confirmed on real processes by an independent model's test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| All backups of another cluster in the same place were removed | Pruning went by the name's number alone | It counts and removes only those of the newest backup's cluster |
| A restoring node exited, and its backup was gone | A restore took no lock | It pins the backup: a shared `flock` on the manifest, which works on a read-only mount, or an object in a bucket |
| A delayed DELETE of a paused command removed a file of a newer backup | A lease cannot recall a request | Pruning announces the files first, and new backups store an announced file under another name |
| A command that had lost its lock still wrote its manifest | `context.AfterFunc` cancels in another goroutine, so the upload raced it | Uploads derive from the lock's context. A backup checks its files after writing the manifest |
| A stalled listing hung every later backup | It had no deadline | It fails after 90 s without an object |
| `backup 127.0.0.1:/backups` wrote to a local directory | The pattern for remote locations needed a letter first | Any colon before the first slash is refused |

Waiting for a delayed DELETE to expire was rejected: it depends on each server's tolerance for old signatures. A conditional DELETE does not help, since the new file has the same content.

The first version pinned only after reading the directions from a segment, so the reproduction with a restore still failed.

Two clusters with the same node names removed each other's pins, so the holder now includes the host, the data directory and the seeds.

**What remains.** A restore whose keys cannot write is not protected in a bucket, nor is a node between two attempts in a directory. Either fails with an error.
A delayed upload of a manifest was [fixed later](delayed-backup-manifest.md).

**Cost.** A backup to a bucket lists every shard once more. Other clusters' backups take space until an operator deletes them. Releases before 0.5.0 cannot restore a backup that has a renamed file.

**Tests.** `internal/backup/prune_test.go`, `internal/s3/s3_test.go`, `TestBackupLocationIsNeverTakenForARelativePath`.
