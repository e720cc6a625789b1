# Damaged batch IDs of a sole replica blocked all backups

**Found by** an independent model's test of limits, on real processes. It was [a known limit](damaged-sole-replica.md).

**Symptom.** After one flipped bit in the batch records of a single node's segment, every backup failed, even after all readings had been deleted.

**Cause.** The rewrite of a damaged segment copies its batch records, and no deletion removes those.

**Fix.** A sole replica rewrites a damaged segment at once, and puts a gap in place of the unreadable records. A lookup in the gap fails, as it did in the damaged file, and merges carry
the gap on. The file is intact again, so it can be backed up and replicated. A gap covers whole ticks, because a batch whose omissions were lost would be reported as complete.
A replica with peers never does this, since they have the records.

**Rejected.** Dropping the records: a retry would bring back deleted readings, or undo a correction. Correcting single bits from the checksum: a lost sector would remain.

**Cost.** A new kind of record, in cluster format 7. One damaged page makes about 1,000 batches undecidable, and with them new batches that have an ID and end in the same seconds, until retention passes them.
A lookup on disk scans its decoded chunk once more; live batches need no such lookup. That was not timed. Damage in readings costs one failed rewrite.

**What remains.** Damage in the definitions, the tombstones or the directory of sources, which share the last pages. Blocks do not name their source, so nothing can rebuild the directory; that needs a second copy in the format.
Definitions and tombstones are in memory while the node runs, but a rewrite from those was not attempted (`TestKnownIssueSoleReplicaRewritesDamagedDefinitions`).

An independent model found by reading that a gap covers future times if the lost batches were from a clock that was ahead. Live batches with an ID get 503 while that time passes, as they did in the damaged file (`TestKnownIssueGapInTheFutureRefusesLiveBatches`).
Ending the gap at the flush time was rejected. A lost batch and a new one of the same tick differ only in the lost hashes, so a retry would be applied twice.

**Tests.** `TestSoleReplicaRewritesDamagedBatchRecordsAndAppliesNoRetry` and `TestDamagedBatchRecordsAwaitAPeerOrFormat7`.
