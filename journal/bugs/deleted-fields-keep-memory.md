# Deleted fields cost memory and read time for good

**Found by** an independent model's reproduction on a real process: 100,000 fresh fields beside `power` were written and deleted 45 times.

**Cause.** A deleted field keeps its index, so that no cached ID names another series. The catalog, the cache of latest readings, the buffers of flushes, merges and the line parser, and every selection had an element per index.

**Fix.** The indexes stay, and only memory becomes sparse. A compaction of the catalog replaces each run of dropped fields by a gap, also during a start. The buffers use `row.FieldTable`.
A mostly deleted source bypasses the cache of latest readings. No ID, entry or file changes. The reproduction now ends with 0.0 MiB of series, and `latest` takes 2 ms as at first.

**Rejected.** Reusing indexes, or moving the remaining fields to a new source: a cached ID, or a file that a replica has not merged yet, could then put readings under another name.

**A second bug.** Nothing refused a source's 16,777,217th index, whose readings a flush discards. The leader now refuses new fields from half of that on. The refusal and `status` at first advised only limits that cannot help there, which an independent model's test noticed.

**What remains.** The definitions stay in the segments, and a start parses them, as it does those of deleted sources.

**Cost.** A binary search per field of a source with gaps, and about 64 bytes for such a source.

**Tests.** `TestDeletedFieldsKeepNoMemory` and `TestSourceWithoutSpareFieldIndexesRefusesNewFields` failed before. `TestFieldsKeepTheirIndexesWhenOthersAreRemoved` and
`TestSourceWithManyDeletedFieldsIsEqualOnEveryReplica` compare the IDs after a restart, a catch-up by files and a compaction.
