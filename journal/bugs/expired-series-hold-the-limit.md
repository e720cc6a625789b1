# Series without any data held the series limit

**Found by** a review of dropping-series.md, and reproduced by an independent model on a real process.

**Symptom.** After retention had emptied a shard, new series still got 400, for good.

**Cause.** `--series-limit` counted every definition, and only a deletion removes one.

**Rejected.** Dropping expired series. `silent_for` promises to list a sensor of which retention has left nothing, and needs its definition for that.

**Fix.** A leader that would refuse a series first counts those without a reading or a rollup, in the background, and exempts them. The rows wait meanwhile.
Only the leader applies the limit, so no entry, ID or format changes. A floor, a deletion or a new term invalidates the count.

**What remains.** Expired series keep their memory until they are deleted (`TestExpiredSeriesKeepTheirMemoryUntilADeletion`). Known series are always written, so those that return can exceed the limit (`TestExpiredSeriesReturnPastTheLimit`).

**Series that return.** One that was written again stayed exempt until a recount after 10 minutes. The store now keeps the set that it counted, and applying a row removes its series, so the recount is gone.
Rows that are applied during the search would be missed, so a second search confirms the set once it is installed. Counting again for each new series would have made each wait for a scan of the shard.

**Cost.** One lookup of the latest reading per series and count, a second for the expired ones, and a binary search per applied row, only on shards that have reached the limit. Not measured on a large shard.

**Test.** `TestExpiredSeriesDoNotCountTowardTheLimit`.
