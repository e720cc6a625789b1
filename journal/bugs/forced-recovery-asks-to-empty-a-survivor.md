# A forced recovery told the operator to empty a survivor

**Found by** an independent model's test on real processes.

**Symptom.** One node was gone, and a second had lost a WAL tail. That node became the only voter of some shards and was given up in others. The output said to empty the given-up nodes, which left 435,000 of 600,000 readings.

**Cause.** The plan is made per shard, and the advice was per node. Of equal logs the first member survived, even if it had lost data and another had not.

**Fix.** The output names the nodes to empty, and those are only unreachable ones. It says to keep every given-up node that has answered: its given-up replicas are fenced and deleted anyway.
Of equal logs, one without known loss survives.

**Rejected.** Exempting only this plan's survivors. A node can be given up in the metadata group while it has the only copy of shards that only the next listing shows.

**Tests.** `TestForcedRecoveryAsksToEmptyOnlyUnreachableGivenUpNodes`, `TestEqualLogWithoutKnownLossSurvives`.

**Cost.** The response has the new field `reachable_lost_nodes`. If an earlier release serves the command, only the plan's survivors are exempt, and an earlier command prints its old advice.
