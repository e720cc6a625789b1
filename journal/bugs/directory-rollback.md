# The directory forgot turbines in an unnoticed rollback

**Found by** the search for other caches like [the IDs](stale-cached-ids.md), and reproduced on nine processes. The metadata group's disks were rolled back without their witnesses. `status` said healthy, reads by turbine lacked writes that were acknowledged afterwards, and other nodes assigned those turbines to a second shard.

**Cause.** Only a new epoch of the metadata group made its leader distrust the table.

**Fix.** In each term, the leader reads every shard's turbines from any replica. If the table lacks one, or its farm lacks the shard, it rebuilds. Its lookups wait up to 0.5 s for the first pass, and later ones repeat the shards that did not answer.

**Limits.** Waiting for every shard would let one dead shard stop all new turbines after any election. So a turbine on a shard that answers late can still be missed or assigned again. So can one that a node had cached but not written yet.

**Test.** `TestLeaderRebuildsATableThatLacksStoredTurbines`. `TestKnownIssueRolledBackTableDeniesATurbineOfAnUnreachableShard` shows the first limit.
