# Writes were acknowledged in the old epoch beside a forced recovery

**Found by** an independent model's test on real processes, with clients that kept writing: 7 of 18 attempts lost 1 to 47 readings.

**Symptom.** After a power loss that emptied two metadata voters, writes that got 204 during and just after `--confirm` were missing. Their shards had lost only one disk.

**Causes.** The plan included shards that only awaited the metadata group. That group is recovered first, so their other two replicas ended their polls and elected a leader.
The only guard was one check for a leader before the survivor started its epoch. Nothing stopped a later election, and the controller deletes the other replicas only after a file check.

**Fix.** The survivor ignores polls, has each other reachable member start a new poll, compares their log ends with its own, and only then starts the epoch. Its next report shows their removal.
The plan leaves a shard alone while the metadata group has no leader, all of the shard's nodes answer and can write, and only a minority has lost data.

**Rejected.** A fenced epoch in the hard state: a command that dies after the fence would stop the replicas for good, and a canceled recovery must let a returning majority continue.
A fence in memory: a restart lifts it, and the replicas of a damaged survivor are kept indefinitely. Planning again after the metadata group works: it only narrows the race.
Omitting such shards also while the metadata group works: a shard that is stuck for an unforeseen reason could then never be recovered.

**Tests.** `TestReachableReplicaAcknowledgesNothingAfterAForcedRecovery` (failed before the fix, without any race), `TestFencedReplicasElectNoLeaderBesideTheSurvivor`, `TestAbandonedForcedRecoveryEndsTheFence`,
`TestFenceIsRefusedByAWorkingGroupAndByAnotherSurvivor`, `TestShardThatAwaitsOnlyTheMetadataGroupGetsNoForcedRecovery`.

**Cost.** One more call and sync per other replica. If the recovery is then refused or canceled, those replicas wait for all members, or a vouch, as after a reboot.
A recovery is refused while the survivor cannot reach a replica that the command's node can.

**What remains.** Releases before 0.5.0 neither fence nor can be fenced.

**A fence on a stalled disk** was lost if that process restarted before the sync. Refusing the recovery then would have made every failed disk block it.
The node now spoils its witness instead, which is in memory, until a frame with the fence is durable. A restart in between counts as a reboot, and so starts a poll.
A frame that was already in flight must not validate the witness again (`TestFenceOutlastsARestartBeforeItsSync`). That costs one uncontended mutex per sync.
