# `force-recovery` asked to empty all replicas of a shard that it had not recovered

**Found by** an independent model's attempt to break the fix of the command's advice, on real processes.

**How it showed.** Three of five nodes were down with intact disks. The command recovered the shards that had a reachable replica, and asked to empty those three nodes. They held all replicas of two other shards, so following it lost 20 of 60 readings.

**Cause.** The advice was per node, and skipped the unrecovered shards without exempting their nodes.

**Fix.** Those nodes get their own paragraph, which says to start them on their disks, and never appear among the nodes to empty.

**Test.** `TestForcedRecoveryDoesNotAskToEmptyTheNodesOfAnUnrecoveredShard`.
