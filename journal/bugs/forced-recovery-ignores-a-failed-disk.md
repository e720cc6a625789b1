# A lost node beside a failed disk: "No shard has lost its majority"

**Found by** an independent model's test on real processes.

**Symptom.** One node was gone, and the disk of a second, running one failed with EIO. Every write got 503, `status` said `degraded` with a leader for each shard, and `node force-recovery --confirm` succeeded without doing anything. No output said to stop that node.

**Cause.** A replica that cannot write still answers heartbeats, so the leader stays. Neither the plan nor the status counted the voters that can write.

**Fix.** Both count them now. The status is `unavailable`, and names the shards, the disk and the remedy: repair it, or stop its node and force a recovery. The command fails with the same text, after recovering any other shards.

**Rejected.** Giving up the running node. Its fence cannot be made durable, and the survivor would have to override a live leader. A full or briefly stalled disk looks the same, and may hold acknowledged writes that the survivor lacks.

**Test.** `TestFailedDiskThatAMajorityNeedsIsNamed`.

**Cost.** The response has the new field `disk_refusal`.

**What remains.** The operator must still stop the node (`TestForcedRecoveryNeedsTheNodeOfAFailedDiskStopped`).

**A gap in the first fix.** It skipped shards without any working voter, so a lost node beside two full disks, or a full single node, still gave `degraded` and "No shard has lost its majority" (another independent model's test). They are reported too now. If no running node can write, the remedy does not suggest stopping one.
