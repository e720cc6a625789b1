# The change feed omitted buckets, deletions and floors

**Found by** an independent model's tests of retention, of limits, and as a user, on real processes. The feed's random test compared only copies of readings, without selectors of kept series or a directory.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A late `status` at 23:45 changed the next day's `integral`, which was not listed | The feed had its own idea of `max_gap`; a condition reaches twice as far | `aggregate.NewReach` mirrors the range that the widest query reads | `TestFeedListsTheBucketsWithinMaxGap` |
| The end of an open event changed every later day, and only its start was listed | The same | A reading that is an end reaches until now. With the queries' `end_field`, every change does | `TestFeedListsTheBucketsOfAnEventUntilNow` |
| A day that an interrupted answer had listed was deleted and purged, and never listed again | Neither the old cursor nor any file had its time | The deletion itself follows the known buckets, if it is flushed and entries lie between it and the cursor | `TestFeedReportsAPurgedDeletionAfterAnInterruptedAnswer` |
| History imported under a temporary selector gave no event | The feed hid expired readings, and the hash of the selectors was equal again | Buckets come from expired readings too. Any new version of the selectors repeats the floor, which a copy of readings needs as well | `TestFeedCoversATemporarySelector` |
| After an interrupted answer and a `directory rebuild`, a deletion never came | Only the lost cursor knew that shard | A cursor of an earlier directory epoch reads all shards | `TestFeedSendsADeletionOfAShardThatTheDirectoryHasForgotten` |
| During `shard add`, an answer lacked its floor | The least floor included the new shard | A shard delays a floor only if it has held older data | `TestShardWithoutFloorsDelaysTheFloorOnlyIfItHasOlderData` |
| A late selector sent a `deletion` that nobody made, and an archive lost strings | The examination logged an ordinary tombstone | Its tombstone is marked, and arrives as `expiry` | `TestFeedSendsTheExaminationOfASelectorAsAnExpiry` |
| A slow subscriber was cut off after 5 minutes, and started again for ever | A round had a query's timeout, and no position lay within a source | The timeout counts only silence of the shards. A position can name a field and a timestamp | `TestSlowSubscriberOutlastsTheSilenceTimeout`, `TestSnapshotResumesWithinASource` |

## Why the feed takes `end_field`

Any series of integers is an event log to a query with `end_field`, and an event without an end lasts until now. So without that parameter the feed could be complete
only by listing every bucket from each change until now, for all subscribers. It recognizes a written end by its value, but not the start of an open event, nor a deleted end.
Taking every string for an event was rejected: the snapshot of a status at 1 Hz would list a year of buckets again for each page.

## Rejected

- Recording a shard's time bounds in each tombstone would give exact buckets after a purge. But replicas purge at different moments, so their bounds differ, and a scoped token must not see them.
- Reading all shards at the start of each answer would also find the forgotten deletion, but makes a farm's subscriber depend on every shard at every reconnection.

## Cost

- With `max_gap`, the feed lists one more `max_gap` after each change, also for queries without a condition.
- A subscriber of buckets that was away gets a `deletion` for most deletions of over 400 buckets.
- After a rebuild of the directory, a subscriber needs every shard for one round. A forced recovery causes a rebuild, so it now ends the cursors of other farms' subscribers too.
  The cursor cannot show that an interrupted answer had nothing from that shard.
- The snapshot of one source with 3.9 million readings now takes about 30 rounds: 0.20 to 0.24 s, where 0.6.0 took 0.17 to 0.19 s. With `step` it takes 0.31 to 0.34 s, for 0.28 to 0.31 s. Those are four runs each, not alternated.
- Writes and queries do no further work.

## What remains

- No position lies within a deletion. A subscriber that disconnects within its buckets receives them again.
- Before cluster format 7, an examination still arrives as a `deletion`, a temporary selector shows only as a `floor`, and no position lies within a source.
- A reading that expires, and that a rewrite removes before the subscriber returns, still shows only as a `floor`. Rollup files do not record which entry changed a bucket.

**Found in the fix,** by an independent model's test: `sensorlog changes` always sent `end_field`, so a node of 0.6.0 refused it. It now sends it only if it is set (`TestChangesOmitsAnUnusedEndField`).
