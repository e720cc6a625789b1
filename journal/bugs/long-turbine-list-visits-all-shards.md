# A list of 256 turbines visited all shards

**Found by** an independent model's reproduction on real processes. It failed with an unrelated shard.

**Cause.** Prometheus's matcher lists the values of a pattern only below 256.

**Fix.** The directory splits a plain list of up to 4,096 names itself.

**Test.** `TestLongListsRestrictATag`.
