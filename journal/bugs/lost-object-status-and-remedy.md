# The status named intact objects as lost, and the remedy for a lost one could fail

**Found by** an independent model's test of tiering, and the last row by reading the code for the same mistake.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one missing object, fleet-wide queries made `status` name objects of other shards | The failing shard cancels the query with its error as the cause. Pending reads returned that cause, and recorded it as their own object's fault | The error of a canceled read keeps only the text of such a cause | `TestCanceledReadDoesNotReportItsObjectAsLost` |
| Deleting the range with one command per sensor, or in adjoining pieces, never replaced the object. A sole replica's damaged segment had the same fault | A rewrite skipped a block only if one tombstone covered all of it | It combines the floor and all tombstones, field by field. A stub lists its fields; for a local segment the catalog does | `TestLostObjectIsReplacedAfterSeveralDeletions`, `TestDamagedSegmentIsRewrittenAfterOneDeletionPerSensor` |
| The remedies need the object's size, log range or time range, and `status` printed only its URL | | It prints them, the times as flags of `delete`. Block bounds are clipped to the object's exact ones, so the range needs no margin | The first of those |
| A lost object without readings stayed critical for good | No deletion overlaps it, so nothing caused a rewrite | The leader rewrites it from its stub | `TestLostObjectWithoutReadingsIsReplaced` |

**Cost.** A rewrite of an object also reads its stub's last readings.
