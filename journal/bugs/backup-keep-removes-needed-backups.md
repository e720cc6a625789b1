# `backup --keep` removed backups that were still needed

**Found by** independent models' tests of the operator's tools, of tiering and of S3 gateways, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After throttling had ended its lock, the command removed another cluster's backups | `Prune` took the cluster from the newest manifest | It gets the new manifest, and removes only earlier backups of that cluster |
| It removed another cluster's backup with one damaged byte in its manifest | A damaged local manifest counted as this cluster's | An unreadable manifest stops all removals, as it did in a bucket |
| It named a backup that did not exist, and removed its files | A gateway had answered the manifest's upload with a page and status 200 | Each small upload is probed and repeated. `Prune` reads the new manifest back |
| `--no-recheck --keep 1` replaced an intact backup with a copy of a damaged object | The server's copy was only probed | No object with a known fault is copied, and `--keep` verifies each file that some backup lacks |
| `--no-recheck` adopted the damaged copy that a failed backup had left | Every present file was trusted | Only the files of a complete backup are |
| From reading: renaming a manifest to `before-upgrade.backup` freed its segments | Only names with a sequence number counted | Every `.backup` file that parses protects its files |

**Rejected.** Checking only for known faults: damage that no node has read yet loses the same backup. Reading the new backup in `Prune`: all bytes would pass through the
command's machine, and the damaged backup would already be the newest. Deleting a copy that fails its check: a proxy's page looks the same, and other backups may list the file.
Requiring an ETag: a probe needs no assumption about the server.

**Cost.** `--no-recheck --keep N` downloads a file in each of the N backups after the one that added it, and a server's copy also in that one. A small upload takes two more requests.
A damaged manifest makes `--keep` fail until an operator replaces or deletes it.

**What remains.** Without `--keep`, `--no-recheck` copies damage that no node knows, as documented. It removes nothing, and the next `--keep` verifies that file.

**Tests.** `TestPruneRemovesOnlyEarlierBackupsOfItsOwnCluster`, `TestPruneRemovesNothingBesideADamagedManifest`, `TestPruneRemovesNothingWithoutTheNewBackup`, `TestPruneKeepsTheFilesOfARenamedManifest`,
`TestBackupWithoutRecheckAdoptsNoDamagedFile`, `TestBackupRepeatsAManifestUploadThatAGatewayHasAnswered` and `TestDamagedObjectPassesNeitherABackupNorARestore`.
`TestEachFileIsDownloadedAtMostOnce` now subtracts the previous manifest, which the backup has to read. [The list of removals](../backup-removals.md) has each proof.
