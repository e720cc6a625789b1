# A follower read failed beside a recovering replica

**Found by** an independent model's reproduction on real processes. One replica was intact, and the shard had no leader.

**Cause.** A refusal turned the read into a leader read for good.

**Fix.** If that fails too, the read asks each replica in turn, and then the leader again.

**Test.** `TestFollowerReadWithoutLeaderFindsTheIntactReplica`.
