# Removals of replicas and their files

**Rule.** A removal needs proof that the data is not needed. In doubt, the files are kept. This is a model's audit of every call that removes a replica or one of its files, after a
[forced recovery deleted the last complete copy](bugs/forced-recovery-ignores-newer-former-replica.md). Objects of tiering and backup files are not covered.

## Whole replicas

All end in `lifecycle.removeDirectory`, which moves a directory with a `SAVED-LOG` to `replicas/set-aside`, and deletes any other.

| Caller | Proof | Without it |
|---|---|---|
| The controller drops an orphan (`taskStep.dropOrphans`, `server.handleDrop`) | A linearizable read shows a settled membership without it, and the node's map has the same group version. Its log ends in the group's epoch, so consensus has put its committed entries on a majority. Beside a sole voter, that voter has first read all its files | **Was deleted; now set aside** |
| The same, after a forced recovery | Its fence showed that the kept log has all its acknowledged entries, and the survivor had lost no data. If the replica had, it also has [no quarantine and no later rollups](bugs/set-aside-replicas-block-their-replacements.md) | **Was deleted; now set aside** |
| The same, for the target of a canceled move | This process created it in the group's present epoch, so it has only copies | Set aside if its log ends in another epoch |
| A forced recovery drops the replica of an earlier attempt (`emptyOrphan`) | Its log is empty. It passes `handleDrop` too | |
| A recovering replica finds a successor on its node (`lifecycle.tick`) | None: the successor's disk is gone, and the peers' may be too | **Was deleted; now set aside** |
| A start finds a drop record (`replay.startGroups`) | That of the drop. `SAVED-LOG` is synced before the record | |
| A start finds two replicas of one shard | None: the WAL has lost a record | **The shorter was deleted; now set aside** |
| A start finds a directory without state, segments or entries | It is empty. A damaged one stays, and one with final rollups is set aside | |
| A creation loses a race (`createReplica`, `foundNextGroup`) | The store was never started | |

A node never deletes its data directory. One that is removed, stale or given up writes a marker and refuses to start.

## Files of a replica

| Caller | Proof |
|---|---|
| `VersionSet.RemoveObsolete`, after a merge, an install, a deletion or retention | A durable manifest no longer lists the file, and no snapshot pins it |
| `VersionSet.clearUnusedFiles`, at a start | The manifest is intact and does not list the file. After any damage, the files go to `quarantine/` instead |
| `quarantine.shrink`, when space is short | Intact segments of the same epoch, or final rollups of the same days, cover the file. If a download does not fit otherwise, the files that a peer has described count too |
| `Store.DropRollupsAfter` | None, so it moves the files to `quarantine/`, from where [they can return](bugs/restart-drops-last-final-rollups.md) |
| `Store.TruncateRollups` | It first copies the originals to `quarantine/after-N`, which nothing deletes |
| `Download.discard`, `removeStalePartial` | The file was never installed |
| `Log.Release`, of WAL files | Segments cover every live replica's entries in it. A dropped replica has the proof above, or its `SAVED-LOG` |
| A follower truncates its log | The leader's log contradicts those entries, so they were never committed |

## The design of setting aside

The newest entries of a replica are only in the node's shared WAL, and they are exactly what a recovery gives up. So renaming the directory would have kept everything but the lost writes.

| Option | Verdict |
|---|---|
| Apply and flush the rest of the log, and then rename | Not built. It applies uncommitted entries to a live store, or else needs the WAL to outlive the drop record |
| Write the entries into the directory, and let that file turn the deletion into a rename | Chosen. One file is the data and the durable intent. If it cannot be written, the replica simply stays |
| Set aside every replica after a forced recovery | Rejected. An equal copy would keep its disk full, and block its own replacement |
| Keep the end of the kept log in the cluster map | Not built. A record in the process that was fenced suffices, and forgetting it only keeps more |

The documented way to read such a directory first worked only for a replica without segments. With them, the single node awaited the former voters, and no recovery was listed (`TestSingleNodeThatAwaitsFormerVotersIsListed`).

**Cost.** Nothing deletes `replicas/set-aside`, so it takes space until the operator does, and it keeps readings that are later deleted or expire. A completely full disk keeps its former replica until the file fits.

**What remains.** Two voters on old disks that [show no evidence](bugs/undetectable-old-disks.md) elect a leader in the same epoch, and a newer former replica is then deleted like any other.
A peer can fail between describing a file and sending it, after `quarantine.shrink` has made room for it.

**Tests.** `TestGivenUpReplicaIsSetAsideAndCanBeRead`, `TestSetAsideReplicaKeepsItsWholeLogAfterAnyCrash`, `TestReplicaIsNotSetAsideWithoutItsLog`, `TestPredecessorOnAnOldDiskIsSetAside`, `TestOnlyAProvenPrefixOfTheKeptLogIsRedundant`.

An independent model's reading found that the proof from an abandoned recovery survived a later fence to the same epoch with a shorter log. A fence without a proof now clears it (`TestLaterFenceWithoutAProofEndsTheRedundancy`). It was not reproduced on real processes.
