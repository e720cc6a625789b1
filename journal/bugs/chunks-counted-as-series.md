# One series exceeded `max_series=2`

**Found by** an independent model's test of queries.

**Cause.** Besides the counts that the nodes report, the coordinator compares the limit with the ordinal of the last decoded series. For partial groups that counts each chunk of 1,024 buckets, and each state.

**Fix.** Grouped queries rely on the reported counts alone. After a node fails, those can omit the series of its delivered shards, so the limit is then less strict.

**Test.** `TestChunksOfAGroupDoNotCountAsSeries`.
