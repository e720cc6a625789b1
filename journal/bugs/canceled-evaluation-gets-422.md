# A canceled PromQL evaluation got 422

**Found by** the history checker, in `TestRandomFaultsWithChurn` with the seeds 7330003 and 8140017 on overloaded cores: `query_range` answered 422 with "context canceled". Clients do not repeat a 422.

**Cause.** Every error of an evaluation counted as one of the expression, except for overload, timeouts and unavailable shards. The native API already answered 503. What canceled these requests was not established; a node that shuts down cancels those that remain.

**Fix.** The end of a context gets 503. The two seeds were not run again.

**Test.** `TestTemporaryFailureOfAnEvaluationGets503`.
