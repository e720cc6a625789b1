# Series without any data held the series limit

**Found by** a review of dropping-series.md, and reproduced by an independent model on a real process.

**Symptom.** After retention had emptied a shard, new series still got 400, for good.

**Cause.** `--series-limit` counted every definition, and only a deletion removes one.

**Rejected.** Dropping expired series. `silent_for` promises to list a sensor of which retention has left nothing, and needs its definition for that.

**Fix.** A leader that would refuse a series first counts those without a reading or a rollup, in the background, and exempts them. The rows wait meanwhile.
Only the leader applies the limit, so no entry, ID or format changes. A floor, a deletion or a new term invalidates the count, and it is repeated after 10 minutes.

**What remains.** Expired series keep their memory until they are deleted (`TestExpiredSeriesKeepTheirMemoryUntilADeletion`). One that is written again stays exempt until the next count (`TestRewrittenExpiredSeriesCountAgainAfterTheRecount`).
No fix of the latter was attempted: known series are always written, so the same writes in another order exceed the limit even with an exact count. The limit on memory holds in both cases, and the first is documented as a limit. The second stays a known issue (`TestKnownIssueRewrittenExpiredSeriesStaysExempt`), because an exact count would refuse the new series.

**Cost.** One lookup of the latest reading per series and count, only on shards that have reached the limit. Not measured on a large shard.

**Test.** `TestExpiredSeriesDoNotCountTowardTheLimit`.
