# The directory forgot turbines in an unnoticed rollback

**Found by** the search for other caches like [the IDs](stale-cached-ids.md), and reproduced on nine processes. The metadata group's disks were rolled back without their witnesses. `status` said healthy, reads by turbine lacked writes that were acknowledged afterwards, and other nodes assigned those turbines to a second shard.

**Cause.** Only a new epoch of the metadata group made its leader distrust the table.

**Fix.** In each term, the leader reads every shard's turbines from any replica. If the table lacks one, or its farm lacks the shard, it rebuilds. Its lookups wait up to 0.5 s for the first pass, and later ones repeat the shards that did not answer.

At first, lookups were answered after those 0.5 s, so that a dead shard would not stop new turbines. A turbine on a shard that answered late was then still denied, or assigned again.
Now the leader gives only the answers that it has until every shard has answered. For an unknown turbine, an unknown farm, a farm's further shard and a deletion by farm, the reply carries an error. Known keys that share the call still get their routes.

**Cost.** If a shard has no readable replica at an election of the metadata group, new turbines get 503 until it has one. A paused replica would have held them for 2 s, so the next replica is asked after 0.2 s.

**Limits.** The comparison sees what the answering replica has applied. It misses a turbine that a node had cached but not written yet, or that this replica still lacks, until the next election or rebuild.

**Tests.** `TestLeaderRebuildsATableThatLacksStoredTurbines`, `TestRolledBackTableDeniesNoTurbineOfAnUnreachableShard`, `TestPausedReplicaDelaysANewTurbineByLessThanASecond`.
