# A lost node beside a failed disk: "No shard has lost its majority"

**Found by** an independent model's test on real processes.

**Symptom.** One node was gone, and the disk of a second, running one failed with EIO. Every write got 503, `status` said `degraded` with a leader for each shard, and `node force-recovery --confirm` succeeded without doing anything. No output said to stop that node.

**Cause.** A replica that cannot write still answers heartbeats, so the leader stays. Neither the plan nor the status counted the voters that can write.

**Fix.** Both count them now. The status is `unavailable`, and names the shards, the disk and the remedy: repair it, or stop its node and force a recovery. The command fails with the same text, after recovering any other shards.

**Test.** `TestFailedDiskThatAMajorityNeedsIsNamed`.

**Cost.** The response has the new field `disk_refusal`.

**A gap in the first fix.** It skipped shards without any working voter, so a lost node beside two full disks, or a full single node, still gave `degraded` and "No shard has lost its majority" (another independent model's test). They are reported too now. If no running node can write, the remedy does not suggest stopping one.

**The node no longer has to stop.** Giving up a running node was first rejected, because its fence cannot be synced and the survivor must override a leader. But a fence without a disk invalidates the witness, which is stronger than stopping the node.
The plan now lists a group if absent nodes and disks that return `EIO` or `EROFS` are a majority of its members, and another member works. The survivor checks that again in a fresh observation, and only then do the fences ignore the leader.
The leader is fenced too, and states its log end, so a newer log still refuses the recovery. A blocked leader keeps appending, so its listing stays valid for a longer log of the same term.
A full or stalled disk keeps the refusal, because it can recover with all its data. A peer of 0.6.0 that has a leader refuses the fence.
Tests: `TestForcedRecoveryListsAShardBesideARunningNodeWithADiskError`, `TestListingStaysValidWhileABlockedLeaderAppends`.
