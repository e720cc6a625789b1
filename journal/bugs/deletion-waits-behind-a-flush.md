# A deletion freed nothing while a flush did not fit

**Found by** an independent model's script on real processes, in which large batches filled a loop disk.

**Symptom.** `delete` succeeded, but no space returned and writes stayed refused.

**Cause.** Rewrites applied only durable tombstones, and a tombstone is flushed after all earlier memtables of its shard.

**Fix.** While a shard's flush fails with `ENOSPC`, its segments are rewritten with the tombstones of its frozen memtables too. Such a segment reflects an entry after the durable index.
A received segment may already do that, so its `PurgedIndex` keeps a restarted replica from reading it before the write-ahead log has replayed the deletion.
The delay after a failed flush had also kept every merge of that shard from starting.

**Result.** With this alone, the script failed at its eighth attempt instead of its first. It frees nothing if the deleted readings are themselves in the memtable that does not fit, so [batches now reserve their space](../disk-space.md#batches-reserve-their-space).

**What remains.** A retention floor still waits for its flush.

**Tests.** `TestDeletionFreesADiskOnWhichItsOwnFlushDoesNotFit`, `TestRewriteForABlockedFlushKeepsOtherReadingsAndRecordsItsDeletion`.
