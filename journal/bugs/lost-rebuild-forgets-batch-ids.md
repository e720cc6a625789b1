# A shard that lost a rebuild forgot batch IDs, and blocked backups

**Found by** an independent model's reproduction on real processes: after a forced recovery and a restore, a retry undid a correction. Its backups also failed with "different directory epochs", as did backups that overlapped a rebuild in the history checker.

**Cause.** A batch ID is filtered under the turbine's generation, which a restore derives from the shard's last rebuild marker. The recovery had lost that marker. A shard without later writes also stayed in the old directory epoch.

**Fix.** When the directory's leader learns of a shard's forced recovery, it reads that shard's marker, and rebuilds if it is outdated. A backup accepts only copies that all have the marker of one rebuild. Otherwise it copies again, and rebuilds the directory if that does not help.

**A second bug,** from seed 776 of 1,500 directory simulations. A deposed leader's rebuild wrote its marker to the recovered shard, and the next rebuild took the greater of the shard's and the table's generation, so a retry was applied twice. The later of the two records now decides. 3,000 seeds then passed.

**Cost.** One rebuild after such a recovery.

**Tests.** `TestShardThatLostARebuildIsListedAgain`, `TestBackupHasOneCompleteRebuildOnAllShards`, `TestRebuildTakesTheGenerationFromTheLaterRecord`.
