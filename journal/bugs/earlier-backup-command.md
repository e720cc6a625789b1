# The backup command of an earlier release left out the tokens

**Found by** an independent model's test of the operator's tools on real processes.

**Symptom.** The 0.4.0 command copied a newer cluster that required tokens. That backup restored to an open cluster, and 0.4.0 restored it too.

**Cause.** The command writes the manifest, and the nodes streamed their shards to any command.

**Fix.** From cluster format 5, a request must name a supported format that is at least the cluster's.

**Cost.** The backup host needs the new binary once the cluster is upgraded. A backup that runs while the format rises must be repeated.

**Test.** `TestBackupCommandOfAnEarlierReleaseIsRefused`.
