# The only target of a drain could be drained too

**Found by** the controller's simulation, in a seed whose history changed with joint memberships.

**How it showed.** A node's removal was accepted beside an empty node. That one was drained next, which left two active nodes, and the removal never ended.

**Cause.** `setNodeState` counted the remaining nodes only for the shards that the node holds.

**Fix.** If the node could receive replicas, it also counts them for each shard that still has a replica on a draining or leaving node.

**Test.** `TestOnlyTargetOfAnEarlierDrainIsNotDrained`.
