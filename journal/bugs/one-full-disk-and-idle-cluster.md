# One full disk blocked a backup, and hid a raised format

**Found by** an independent model's reproductions on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The backup of an idle cluster failed after 5 minutes | It waits for the leader's flush. A failed flush ended leadership only once memory was full | A node whose last flush has failed hands over to followers that can write | `TestLeaderThatCannotFlushHandsOver` |
| An earlier release opened the directory of a node whose disk had been full when the format rose | The map could not be replaced | The version byte and the checksum are then overwritten in place | `TestRaisedFormatIsSavedOnAFullDisk` |

**Limits.** A copy-on-write file system may refuse the overwrite too.
