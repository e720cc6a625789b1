# Checks that were loosened before 0.6.0

A model that wrote none of these changes compared each with its original, by reading them.

| Check | Change | Verdict |
|---|---|---|
| `TestTieringToBucket`: the emptied node's rollup files | At least one per shard, in place of as many as one peer has | **The original was wrong:** either peer may supply them, and their numbers differ. The next step proves that they are complete: with the store stalled, that node must count every reading |
| Its reads for aggregates and latest values | Repeated until none is counted | **As strict.** The store has stalled since the node's start, so nothing is cached, and a read by the query would recur each time. Failed reads count too, which the original missed |
| Its downloads | Under 32 KiB, in place of none | **The original was wrong:** once the node leads a shard, it reads footers, the marker and lists, about 2 kB per shard. The history has over 1 MB, in chunks of 32 KiB. A needless read of an object's short last chunk would still pass, because no metric tells the causes of reads apart |
| The dashboards' last comparison | On a quiet cluster, except for the query of all data | **Restored for each kind of query.** Each is again compared with the last version under load, on one node and consistency level in turn, with 90 s per answer. The original sent all 280 within 90 s, which was wrong: slow writes may space long queries by 640 ms. All nodes still answer all of them on the quiet cluster |
| The [independent checker](release-check-0.6.md): retries that revived deleted readings | No longer sent | **Restored in this repository,** which does not hold that checker. The churn workload and `TestRetriesGetTheirFirstAnswerAcrossRetentionScopesAndARestore` retry batches of any age |
| That checker: selectors without their floors; expired values in a feed's copy | Allowed while a change of the retention is in progress | **The original asked for more than is promised.** The selectors and the floors are separate entries of each shard, and the feed sends a `floor` only once every shard has it. Not checked again |
| That checker: a restored state that matches no earlier one | Allowed | **The original was wrong:** a restore applies only the newest settings. In 1,000 histories that never lacked a reading. The review's one real loss is fixed and tested |
