# A paused leader in the readiness tree kept all nodes unready

**Found by** an independent model's fault test on 50 real processes. It was a regression of the [shared probe](ready-fails-in-large-clusters.md), and never released.

**Symptom.** A shard lacked its majority from 1 s to 5 s, and the leader of shard 0 was paused at 4 s. Writes to all shards worked from 4.8 s, but `/ready` returned 503 until 12.5 s.

**Cause.** A node runs one probe at a time, and its call waited for the whole timeout although the callee had been replaced within a second: 8 s for the root, 10 s for a relay, and 4 s for the leader of a block.

**Fix.** At every level, a waiting caller asks for the shard's leader every 250 ms, and repeats the call on a successor within the same timeout. The last 503 is now at 5.0 s. A killed callee resets the connection, which ends the call at once.

Formation's tree of seeds was read for the same mistake, and does not have it: a call of a paused parent runs beside the calls of the first seed, and the first success cancels the other.

**Test.** `TestProbeFollowsTheSuccessorOfAPausedLeader`, for all three levels.
