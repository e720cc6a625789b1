# No backup while the disks of a majority were full

**Found by** an independent model's script on real processes, in which large batches filled a loop disk.

**Symptom.** `backup` failed with "the disk of node 1 is full", although every acknowledged write could be read.

**Cause.** A backup copies segments, so it waited for the leader's flush, which needs space.

**Fix.** If that flush fails with `ENOSPC` and the leader finds no successor, it encodes its frozen memtables in memory, exactly as the flush would, and sends those segments after the others.
Such a backup of a tiered shard omits the derived rollups, which describe only the segments on disk, so its restore reads the objects.

**Cost.** None while flushes succeed. Otherwise 3 to 5 s per shard with unflushed entries, and the compressed size of that shard's memtables in memory.

**Tests.** `TestBackupOfAFullDiskHoldsTheMemtables`, `TestCommandsOnAFullDiskNameTheRemedy`.
