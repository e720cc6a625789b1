# Different rollups floors made queries of retained rollups fail

**Found by** an independent model's test of [the fix for different floors](restore-applies-greatest-floor.md), on real processes.

**Symptom.** A forced recovery lost `--rollups 3d`, and the record had 30d. Between the two floors, on shards that had their rollups, unaligned PromQL and InfluxQL queries and `last` got errors.
A deletion of a part of a day passed the coordinator, was retried for 30 s, and ended with an unknown outcome.

**Cause.** The coordinator took the greatest of both floors. Some shard may have only rollups anywhere from the *least* rollups floor to the greatest readings floor.

**Fix.** Queries and deletions use that range. It only selects what the coordinator rounds, with a warning, or asks the shards about. Each shard still answers or refuses by its own floors.

**Cost.** None with equal floors.

**Test.** `TestRangeOfRollupsCoversThatOfEveryShard`.

## Two leads of the same test

Both repeated on 7 processes, after a forced recovery had lost `--readings 2d`, and the record had 20d.

**The console.** A step of 1 minute got 400 between the floors. The chart falls back to 10 minutes only below the floor in `/api/v1/retention`, which is the least, so it showed the error.
It now falls back whenever the refusal says that only rollups are retained, which also saves a request. The test is `checkChartBelowTheFloorOfOneShard` in `test/console/values.js`.

**Subscribers.** The feed announced the floor of 20 days, while 1,152 of 2,304 readings had expired. A subscriber that had received them keeps them until the floors are equal again.
That is unchanged, and the manual now says it. A `floor` event applies to all series, so the greatest floor would remove the other shards' 1,152 readings from the copy. An exact copy needs an event per series.
