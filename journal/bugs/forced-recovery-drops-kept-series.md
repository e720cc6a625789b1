# A forced recovery dropped a selector of kept series

**Found by** an independent model's reading of the code, as a lead. A test confirmed it.

**Symptom.** The metadata group is recovered from a replica that missed a `--keep`. The runbook's `retention set --confirm`, or a `--keep` of other series without `--confirm`, then removed that selector from the shards, and with it the old readings of its series. No output had named it.

**Cause.** A change was compared only with the record, and the confirmation deliberately overwrote the shards' selectors with the record's.

**Fix.** They converge the other way: after a forced recovery, each leader gives the record its shards' selectors if those have a later version. A removal then shows them, and needs `--confirm`.
Until retention is confirmed once, every `--keep` needs `--confirm`, because a shard may not have had a leader yet.

**Cost.** In a cluster whose metadata group has had a forced recovery, one snapshot per led shard and second.

**Test.** `TestForcedRecoveryDropsNoSelectorOfTheShards`.
