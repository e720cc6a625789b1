# `status` advised to wait for pending shards that needed an operator

**Found by** a model's fault test on real processes, in which a node of 0.6.0 recovered the metadata group during `shard add`.

**How it showed.** All nodes were up, 19 added shards never started, and `status` advised a forced recovery only for nodes that are gone for good.

**Cause.** Every pending shard got one remedy, even if its replicas reported a lost majority.

**Fix.** Those shards are listed apart, with the current disks or `node force-recovery` as their remedy.

**Test.** `TestPendingShardWithALostMajorityNamesTheForcedRecovery`.
