# Every call that removes a file of a backup directory

A removal needs proof that the file is ours and is not needed. These are all calls of `Remove` in `internal/backup`, the two that overwrite, and the bucket's lock.

| Call | Removes | Proof |
|---|---|---|
| `removeManifest`, from `Prune` | A manifest | Every manifest parses. This one has the new backup's cluster ID, precedes it, and is not among the newest to keep. The new manifest has been read back with its checksum, and in a bucket its files are listed and not announced. Each of them was verified by this command, or is in the removed backup too (`listTrustedFiles`). No restore pins it; a bucket is checked again afterward, and the manifest is written back |
| `removeUnusedSegments` | A segment file | Its name has the exact form of ours. No manifest, renamed manifest or pending copy lists it, and all of those were read. The directory was synced after the manifests' removal. In a directory the command holds the lock. In a bucket it announces the names and reads the manifests again, and no new backup uses an announced name |
| `announceRemoval` | Its own announcement | It has a random name, and every removal was answered |
| `publishManifest` | The manifest that this call has just written | The confirmation of its files has failed, so the command fails, and prunes nothing |
| `addPendingManifest` | Its own pending copy | It has a random name, and every upload was answered |
| `readPendingManifests` | Any pending copy after 7 days | Time only. Its command has failed, or has written the manifest. A manifest that arrives later still would lack files, but no user was told of that backup |
| `isPinned` | A pin after 7 days | Time only, and only for a backup that has expired. A restore that takes longer fails and names a missing file, while a newer backup exists |
| `removePins` | The pins of one holder | The holder names this node's host, data directory and seeds, and its restore has ended |
| `syncGroup.writeFile` | Its own temporary file | It has failed, and never had its final name |
| `prepareDirectory` | `segments/SHARD/*.tmp` | The command holds the lock, and no manifest lists such a name |
| `writeSegment` | Overwrites a file that failed its check | The new bytes have the hash that is the file's name, and are verified before they appear |
| `copyObjects` | Nothing: it copies only to a name that the listing lacks | A copy counts only once it is verified, or with `--no-recheck` and no `--keep` |
| `s3.FS.RunLocked` | Lock objects | They hold no data, and the proofs above do not rely on a bucket's lock |

A restore removes nothing from the backup but its pins. In the tiering location it removes only its own probes.

[The bugs](bugs/backup-keep-removes-needed-backups.md) that led to this list.
