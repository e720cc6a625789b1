# A forced recovery dropped a selector of kept series

**Found by** an independent model's reading of the code, as a lead. A test confirmed it.

**Symptom.** The metadata group is recovered from a replica that missed a `--keep`. The runbook's `retention set --confirm`, or a `--keep` of other series without `--confirm`, then removed that selector from the shards, and with it the old readings of its series. No output had named it.

**Cause.** A change was compared only with the record, and the confirmation deliberately overwrote the shards' selectors with the record's.

**Fix.** They converge the other way: after a forced recovery, each leader gives the record its shards' selectors if those have a later version. A removal then shows them, and needs `--confirm`.
At first, until retention was confirmed once, every `--keep` needed `--confirm`, because a shard may not have had a leader yet.

**Cost.** In a cluster whose metadata group has had a forced recovery, one snapshot per led shard and second.

**Test.** `TestForcedRecoveryDropsNoSelectorOfTheShards`.

## Two holes in that fix

**Found by** an independent model's test of the runbooks on real processes, with shards that return only after the recovery.

- Any earlier `retention set` ended the guard, although no shard had been seen: an unconfirmed `--keep c` then cost 8 of 16 turbines their kept readings.
- A version was the receiving node's clock. A lost selector from a clock 2 hours ahead was adopted over a later, confirmed one.

**Fix.** The metadata group's epoch is the high part of a version, so a declaration after a recovery supersedes all before it, whatever the clocks showed. The guard lasts until the record has a version of the present epoch:
the first `--keep` after a recovery needs `--confirm`. A restored cluster's epochs start at 0 again, so its record holds the backup's as an offset.

**Rejected.** Versions from the cluster's time: a sole survivor's clock is that time.

**What remains.** A node of 0.6.0 that receives the `--keep` applies its own rules. A confirmed `--keep` replaces selectors that no output has named, if their shards have no leader; the preview warns of that.

**Tests.** `TestFirstKeepAfterAForcedRecoveryNeedsConfirmation` and `TestSelectorAfterAForcedRecoverySupersedesOneFromAClockThatWasAhead`.

## The guard refused an unchanged `--keep`

**Found by** an independent model's test of an upgrade. After a recovery that 0.6.0 had confirmed, a script's unchanged `retention set --keep` exited with 1 on an upgraded node.

**Cause.** A version from 0.6.0 has no epoch, so the guard held, although nothing was lost.

**Fix.** While the guard holds, an unconfirmed `--keep` reads every shard's version with a probe of the change feed, which 0.6.0 answers too. If all answer and none is later than the record's, it needs no confirmation.
Skipping an unchanged `--keep` was rejected: a lost declaration with fewer selectors would then win over a command that had succeeded.

**Cost.** That one command reads all shards, and waits up to 5 s for one without a leader.

**Tests.** `TestKeepAfterAForcedRecoveryNeedsNoConfirmationIfNoShardHasALaterOne` and `TestKeepVersionIsTheGreatestOfAllShards`.
