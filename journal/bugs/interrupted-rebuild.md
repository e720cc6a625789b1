# An interrupted rebuild blocked known turbines

**Found by** an independent model's reproduction on real processes: the metadata group was paused during rebuilds.

**Cause.** A raised directory epoch invalidates all cached routes, and nodes did not use the catalog of a shard that the rebuild had not listed yet.

**Fix.** A node raises the remaining shards to that epoch, and uses their catalogs. The rebuild keeps whatever a shard has in its epoch, unless a deletion comes in between: then the farm's list could lack a shard to which the node still writes. So a rebuild that finds such a deletion starts again in the next epoch.

**Rejected.** A marker by which a scanning node aborts the rebuild: every slow rebuild causes scans, and would never end.

A shard that has lost a finished rebuild in a forced recovery looks the same, and its catalog proves less. The first version therefore skipped every shard that had ever had one. The directory now leaves a marker once it has [checked](lost-rebuild-forgets-batch-ids.md) such a shard.

**Tests.** `TestKnownTurbinesAreWrittenAfterAnInterruptedRebuild`, `TestRecoveredShardIsWrittenAfterAnInterruptedRebuild`, `TestRebuildStartsAgainAfterAnOverlappingDeletion`.
