# A follower read failed beside a recovering replica

**Found by** an independent model's reproduction on real processes. One replica was intact, and the shard had no leader.

**Cause.** A refusal turned the read into a leader read for good.

**Fix.** If that fails too, the read asks each replica in turn, and then the leader again.

**A regression of the first version.** It also applied on a node whose own replica had refused. `TestUntrustedDiskFormsNoMajority` then saw a node on an old disk answer before it had caught up, with the empty prefix of a lagging peer. Such a node now waits for a leader, as it did before.

**Second fix.** That rule also stopped a damaged replica and a move's target. The coordinator now tells them apart without a new error: a replica with a damaged segment still grants a snapshot,
and the map names a move's target. Both ask the other replicas, as a node without a replica does. The cost is one local snapshot per shard and retry, while there is no leader.

**A limit.** A recovering voter still needs a leader (`TestFollowerReadOnARecoveringNodeWaitsForALeader`), also if damage caused the recovery. It cannot know whether its disk is old until its peers
have reported, and `TestUntrustedDiskFormsNoMajority` requires that an old disk's node does not answer. The two tests contradict each other, and the stricter one was kept.
Forwarding to an intact peer would show only committed data, but would break the promise that a node with an old or empty disk catches up before it answers. So this is documented as a limit.

**Tests.** `TestFollowerReadWithoutLeaderFindsTheIntactReplica`, `TestFollowerReadOnADamagedReplicaNeedsNoLeader`, `TestFollowerReadOnAMoveTargetNeedsNoLeader`.
