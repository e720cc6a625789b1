# A restore expired readings that its backup held

**Found by** an independent model's test of the runbooks on real processes.

**Symptom.** A forced recovery lost a shorter period that some shards had applied. `sensorlog retention` said that nothing had expired, and the other shards accepted old lines. The restore of a later backup had 0 of its 1,160 readings.

**Cause.** The restored record had the greatest floors of any shard, and every shard logged them.

**Fix.** The record gets the least floors of the shards that have data. It holds the greatest ones apart, as `shard_floors`, also after a forced recovery once the cluster has format 7. No shard logs those.
Queries round and ask the shards by them, deletions and removals of selectors are checked against them, and `sensorlog retention` warns of them. [retention-floors.md](../retention-floors.md#shards-with-different-floors) has the options.

**Cost.** A backup that spans a rise of the floors restores with that warning, until the periods are set again.

**Tests.** `TestLeastFloorsRemoveNothingFromAnyShard` and `TestFloorsOfSomeShardsAreReportedAndNotLogged`.
