# Different rollups floors made queries of retained rollups fail

**Found by** an independent model's test of [the fix for different floors](restore-applies-greatest-floor.md), on real processes.

**Symptom.** A forced recovery lost `--rollups 3d`, and the record had 30d. Between the two floors, on shards that had their rollups, unaligned PromQL and InfluxQL queries and `last` got errors.
A deletion of a part of a day passed the coordinator, was retried for 30 s, and ended with an unknown outcome.

**Cause.** The coordinator took the greatest of both floors. Some shard may have only rollups anywhere from the *least* rollups floor to the greatest readings floor.

**Fix.** Queries and deletions use that range. It only selects what the coordinator rounds, with a warning, or asks the shards about. Each shard still answers or refuses by its own floors.

**Cost.** None with equal floors.

**Test.** `TestRangeOfRollupsCoversThatOfEveryShard`.
