# A second forced recovery repeated the epoch of the first

**Found by** independent models' reproductions on real processes: from an empty disk, from one disk copy twice, and onto two intact replicas in turn.

**Symptom.** Cached source IDs of the first recovery passed in the second, so acknowledged writes were dropped or misfiled. By reading: a returning first survivor could also outrank the second, whose replicas the controller would then delete.

**Cause.** The epoch was the survivor's own plus 1. The map also never recorded the epoch of a group whose voters stayed the same.

**Fix.** The epoch is reserved in the map first, above all that reachable nodes know, by a random step. The time fills the low bits of its first term. The controller can delete a leader of an earlier epoch.
An epoch has 16 bits and must ascend, so after a rollback of every node it repeats about once in 1,000 times. The name checksum covers IDs then.

**Wrong guesses.** A random step for the metadata group too: two recoveries that know nothing of each other would look like predecessor and successor, not like a fork. Random low bits: a router ignores a lower term for good.

**Found on the way.** With a repeated epoch, a resend searched the log after a commit index of the lost history, and a batch was applied twice (simulation seed 86). Indexes now carry over only between nearby terms.
Reserving the epoch woke the controller, so the shard regrew within 0.1 s and the reproduction missed its precondition. An update of a record needs no reconciliation, and no longer starts one.

**Cost.** Data shards cannot be recovered while the metadata group is down; the command recovers that first. A cluster has over 500 such commands, or [about 100](second-forced-recovery-omits-added-shards.md) that include the metadata group.

**Tests.** `TestNewEpochExceedsEveryKnownOne`, `TestSoleLeaderOfAnEarlierEpochCanBeDropped`, `TestLaterWritesSurviveTheLossOfAGroup`, `TestEmptiedShardWaitsForForcedRecoveryTwice`.

The planted fault "resend searches after an index of a lost history" was first detected by one of the 100 default seeds of `TestLaterWritesSurviveTheLossOfAGroup`. A change to forced recovery shifted the schedules, and none of them met it any more, although seeds 206, 282, 340 and 356 did. `TestResendSearchesTheWholeLogOfAnotherHistory` now detects it without a seed.
