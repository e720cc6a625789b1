# A read visited all shards although a scan had found its turbine

**Found by** one failure of `TestColdNodesReadKnownTurbinesWithoutTheDirectory` in CI, on a machine that lost half of its CPU time to its host.

**Cause.** During an outage of the directory, a retry searched the cache, and then asked whether a scan had ended. A scan that ended in between looked as if it had missed the turbine.
The answer stayed right, but needed every shard.

**Fix.** The retry asks first and then searches, as a relay does.

**Test.** `TestReadUsesAScanThatEndsDuringItsRetry`.
