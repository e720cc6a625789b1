# A second forced recovery omits added shards that the first one started

This bug is open.

**Found by** an independent model's fault tests on real processes, in 3 of 3 runs. Release 0.6.0 lost the later writes in 1 of 2.

**How it shows.** n3 crashes during `shard add`. A forced recovery starts the pending shards on n1 and n2, which acknowledge writes. Both then start on empty directories, and n3 on its intact one.
The second listing omits 14 to 19 of 22 shards, which are founded again, empty, in epoch 0. If n1's original directory returns, its higher epoch wins in some shards:
leader reads return an earlier value than the acknowledged one, and other shards answer 503 while `node force-recovery` lists nothing.

The first listing says to empty n3 before it starts. But by then n3 has the last intact disk.

**Cause.** A pending shard and a founder in term 0 count as proof that [no first election](../first-election.md) took place. A forced recovery is a first election without every founder, so n3's map and term prove nothing.

**Proposed fix, not built.** A forced recovery of the metadata group lists every pending shard, and raises its epoch. The new epoch must exceed any earlier one, which the surviving map does not know, or the returning disk still wins.

**Test.** `TestKnownIssueSecondForcedRecoveryOmitsAddedShards` covers the listing, not the epoch.
