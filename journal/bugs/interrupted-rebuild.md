# An interrupted rebuild blocked known turbines

**Found by** an independent model's reproduction on real processes: the metadata group was paused during rebuilds.

**Cause.** A raised directory epoch invalidates all cached routes, and nodes did not use the catalog of a shard that the rebuild had not listed yet.

**Fix.** A node raises the remaining shards to that epoch, and uses their catalogs. The rebuild keeps whatever a shard has in its epoch, unless a deletion comes in between: then the farm's list could lack a shard to which the node still writes. So a rebuild that finds such a deletion starts again in the next epoch.

**Rejected.** A marker by which a scanning node aborts the rebuild: every slow rebuild causes scans, and would never end.

**Limit.** A shard that has had a forced recovery is still skipped until it is listed. It may have lost a rebuild that ended long ago, and looks the same.

**Tests.** `TestKnownTurbinesAreWrittenAfterAnInterruptedRebuild`, `TestRebuildStartsAgainAfterAnOverlappingDeletion`.
