# A copy of a cluster deleted the objects of the original

**Found by** the project's known issues, and shown by an independent model's test of tiering. The original is stopped past `--grace`, while a copy of its disks runs on the same prefix and deletes a series. That model also found by reading that a copy deletes what a running original has replaced, but still keeps for its grace period or an absent member.

**Cause.** The original's published list had only objects of the copy's log, so it looked like that of an earlier leader, and expired. And a list claimed only its unreplaced objects.

**Fix.** The logs are equal, so only something outside the files can tell the two apart.

- A node's disk ID hashes `--host`, `/etc/machine-id`, and the path and inode of its data directory. From format 7 on, a list has those of the members.
- A leader inherits the IDs of each list that shares one with its own. So replacing all members one after another changes nothing. It collects, and thus publishes, after each change of the members.
- A list that shares none never expires. Like any list of another history, it claims replaced objects too.
- That list can be 10 minutes older than the original's last upload. So a list now precedes the first upload, a name has its uploader's disk ID, and beside such a list a leader deletes only its own disks' uploads.

| Rejected | Why |
|---|---|
| A node notes by itself that its disk was copied | A node that joins the copy with an empty disk notes nothing, and may lead |
| Every unexpired list claims replaced objects | With a new leader each day, nothing would ever be deleted |
| Deleting nothing beside a list of other disks | A cluster that has moved would grow without bound |
| The boot ID or the witness as a part of the disk ID | A power failure of all nodes would pin every object |

**Cost.** Neither side knows which is the original, so each keeps the other's objects until an operator removes the other's `.list` files. The same holds after all disks of a shard have moved, or changed their `--host`, between two collections. Deleted readings then stay in those objects. The leader logs that hourly.
Each collection, every 10 minutes, asks the members once and reads the shard's tombstones. Writes and queries are unchanged.

**Still open.** A clone of whole machines with the same machine IDs and addresses, as in an isolated network that shares the bucket, has the same disk IDs. To the process it is a reboot, after which it must go on deleting.

**Tests.** `TestCopyOnOtherDisksKeepsTheObjectsOfAStoppedOriginal`, `TestCopyKeepsAnObjectThatTheOriginalHasReplaced`, `TestObjectsAreRemovedAfterAllMembersHaveChanged`, `TestRemovalOfAListOfOtherDisksReleasesItsObjects`, `TestKnownIssueCopyWithTheSameDiskIDsDeletesObjects`.
