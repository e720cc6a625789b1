# `restore --tiering` accepted a damaged file, and a directory that was not shared

**Found by** an independent model's test of tiering, on real processes.

**A damaged file.** The restore read only the last byte of the server's copy, so one flipped bit became the new cluster's only copy once the backup was removed.
It now reads each copy back and compares the hash, before it stores the stub's body, by which the other founders skip that object. It also probes its own uploads.

A checksum from the server was rejected: an ETag is no MD5 with KMS or several parts, and the listings have no CRC to compare with. Verifying after the start was rejected because a failure then has no safe outcome.

*Cost.* The nodes download the tiered history once, and up to once per founder for a shard with few objects. Nothing of it is stored on their disks.
`TestBackupAndRestoreLeaveHistoryInTheObjectStore` asserted that the restore reads no object. Its bound has grown by exactly the history's size, so an upload or a second download still fails it.

**A missing mount.** Each node wrote the marker `CLUSTER` by itself, so an empty mount point got one too, and later took uploads.
Each founder now stores a probe, and the marker is written only where a majority of them are. Any other node waits, and continues when its mount appears.

Letting the first node write the marker was rejected: if that one lacks the mount, it finishes on the wrong disk. Waiting for all founders was rejected: one lost node would keep the others from a forced recovery.
A cluster of one node has nothing to compare with.

**Tests.** `TestDamagedObjectPassesNeitherABackupNorARestore` and `TestRestoreConfirmsOnlyTheStorageOfAMajority`.
