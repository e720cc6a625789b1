# A second forced recovery omitted added shards that the first one started

**Found by** an independent model's fault tests on real processes, in 3 of 3 runs. Release 0.6.0 lost the later writes in 1 of 2.

**How it shows.** n3 crashes during `shard add`. A forced recovery starts the pending shards on n1 and n2, which acknowledge writes. Both then start on empty directories, and n3 on its intact one.
The second listing omits 14 to 19 of 22 shards, which are founded again, empty, in epoch 0. If n1's original directory returns, its higher epoch wins in some shards:
leader reads return an earlier value than the acknowledged one, and other shards answer 503 while `node force-recovery` lists nothing.

The first listing says to empty n3 before it starts. But by then n3 has the last intact disk.

**Cause.** A pending shard and a founder in term 0 count as proof that [no first election](../first-election.md) took place. A forced recovery is a first election without every founder, so n3's map and term prove nothing.

The lost maps also held the reserved epoch, so even a listed shard drew a lower one than the first recovery about half of the time.

**Fix.**

| Rule | Why |
|---|---|
| The placement tells the replicas of an added shard that its entry is of an earlier metadata epoch. If all are in term 0, they report a lost majority | The first proposal only listed the pending shards. But the metadata group is recovered first, which releases their polls, so they could elect in epoch 0 before their turn, or after an interrupted command |
| The plan lists those shards together with the metadata group | The operator sees the loss before confirming, and one command suffices |
| The controller's first map of a new metadata epoch skips four greatest steps of the reserved shard epoch | It is atomic with the rollback, and covers every shard. Skipping at each reservation gains nothing, because both recoveries would skip from the same value |
| Of the empty replicas, the plan keeps one on a node that has some log | Found with the other rules in place: an emptied founder survived both recoveries under one replica ID, and its [original disk](original-disk-of-a-repeated-survivor.md) then stayed in `recovering` in 7 of 22 shards |

**Cost.** Nothing on the path of a write or a query. A forced recovery of the metadata group during `shard add` also recovers the pending shards, which lose nothing if they had not started.
It uses a sixteenth of the unused shard epochs, so a cluster has about 100 such recoveries.

**Limits.** More than four lost reservations can exceed the skip; at their mean step it takes nine. If both recoveries included the metadata group, both skip from the same value, and either epoch may be the higher one, unless the first was the [start of the cluster](two-empty-disks-after-a-forced-start.md).

**Tests.** `TestSecondForcedRecoveryOutranksTheStartOfAddedShards`, `TestForcedRecoveryListsAddedShardsWhoseStartMayBeLost`, `TestFoundersWaitForTheOperatorIfTheirStartMayBeLost`, `TestEpochAfterARecoveryOfTheMetadataGroupExceedsLostReservations`.
