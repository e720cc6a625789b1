# A backup started again at each rebuild of the directory

**Found by** `TestRandomFaultsWithChurn` on overloaded cores; see [churn-on-overloaded-cores.md](churn-on-overloaded-cores.md).

**Symptom.** A backup did not finish in 90 s. With a log line for each copied shard, and seeds 7330001 and 8140011 together on two cores, a round over the 60 shards took 15 to over 75 s.
Every complete round met up to four directory epochs, or shards that an interrupted rebuild had not listed, so each was discarded.

**Cause.** All copies had to agree on one finished rebuild. That rule is from the time when a rebuild forgot deleted turbines, which could then move to another shard.

**Fix.** From format 4 on, a rebuild keeps the shard and generation of every turbine that a shard has stored, unless a forced recovery loses it. The scan of the catalogs during an outage already relies on that.
So copies of different epochs are accepted if the directory has checked each shard's last forced recovery, and every leader's term shows the same epoch after the last copy. Otherwise the old rule applies.

**Failed attempt.** The first version accepted them only in a cluster that never had a forced recovery. The churn test has one before its second backup.
Comparing the turbines of all copies was rejected, because the catalog of a snapshot can change while it is read.

**Cost.** One more status request, if the epochs differ.

**Test.** `TestBackupFinishesWhileTheDirectoryIsRebuiltRepeatedly`, and `TestBackupDuringRepeatedRebuildsRestores`, which also retries batches on the restored cluster.
