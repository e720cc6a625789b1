# Shards that were added again repeated the terms of the lost ones

This bug is partly open.

**Found by** an independent model's fault tests on real processes. Release 0.6.0 has it too.

**How it showed.** A forced recovery of the metadata group lost a `shard add`, and the operator added the shards again. One original disk then returned.
Its replicas followed or led with the lost history: leader reads returned an overwritten value, and `status` could say healthy.

**Cause.** Both additions had the same shard numbers, replica IDs and first term, so their logs matched by position.

**Fix.** The first map of a new metadata epoch records a time-based term in the last shard epoch that it skips. The founders of a pending shard campaign above it; the election still needs all of them.
The original disk's replicas then stop as `diverged`, or stay in `recovering` if the lost shard had other founders. Neither kind votes or answers. They also stop [before they accept a segment](original-disk-of-a-repeated-survivor.md) of the later epoch.
If an earlier release ran the recovery, the first addition in format 7 skips the epochs and records the term, in the same map version as the shards. The first version of the fix missed that case.

| Option (reasoning) | Why not |
|---|---|
| A time-based term in epoch 0 | A follower detects a contradiction within its segments only by the epoch, and a forced recovery of the lost shard would outrank the new one |
| The term comes with the placement that a poll reads | A founder that restarts, or polls last, reads none |
| The reserved epoch at the time of the election | A concurrent forced recovery uses the same one |
| Fresh replica generations | The controller would then replace the original disk's replicas by itself. But hosts, restores and plans all recognize a founder by generation 0, so it is no small change |

**Cost.** Nothing in a cluster whose metadata group has never been recovered. In the others, the directory checks each added shard once, like a recovered one.
In the first version it did so before the shard had the marker of the last rebuild, and rebuilt itself: each addition refused one of about 170 writes of new turbines with 503. It now checks only the shards that its table has.

**Open.**

- The node with the original disk must be emptied. Until then those shards have two working replicas, so the test that found the bug still fails: `verify` cannot compare them, and reads get 503 while a second node restarts.
- If the shards are not added again, the returning disk makes the controller adopt them, and queries of all shards get 503 until another forced recovery (`TestKnownIssueOriginalDiskActivatesAnAbandonedShard`).
- A controller or a first leader of an earlier release uses term 1 as before. After a recovery under such a release, so does an addition before the format has risen to 7, even just after the last node's upgrade (`TestKnownIssueShardsAddedInFormat6RepeatTheirTerms`).

**Tests.** `TestShardAdditionRecordsAMissingFirstTerm`, `TestCommitBelowTheBaseDivergesOnlyInALaterEpoch`, `TestShardThatTheTableLacksIsNotCheckedForALostRebuild`, `TestOriginalDiskOfAGroupThatIsFoundedAgainStopsAsDiverged`, `TestShardsAddedAfterARecoveryOfTheMetadataGroupStartInAnUnusedEpoch`.
