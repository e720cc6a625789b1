# A follower read failed beside a recovering replica

**Found by** an independent model's reproduction on real processes. One replica was intact, and the shard had no leader.

**Cause.** A refusal turned the read into a leader read for good.

**Fix.** If that fails too, the read asks each replica in turn, and then the leader again.

**A regression of the first version.** It also applied on a node whose own replica had refused. `TestUntrustedDiskFormsNoMajority` then saw a node on an old disk answer before it had caught up, with the empty prefix of a lagging peer. Such a node now waits for a leader, as it did before.

**Open.** That also holds for a damaged replica and for a move's target (`TestKnownIssueFollowerReadOnARecoveringNodeNeedsALeader`). They refuse with the same two errors as an old or empty disk,
whose node must catch up before it answers, so the coordinator cannot tell them apart. No further fix was tried.

**Test.** `TestFollowerReadWithoutLeaderFindsTheIntactReplica`.
