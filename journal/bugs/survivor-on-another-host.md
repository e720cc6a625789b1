# No command recovered a survivor on another host

**Found by** an independent model's test of forced recovery on real processes. `node vouch` advised a forced recovery, and that found no shard.

**Cause.** The only metadata voter awaited the maps of the given-up nodes. The plan looked only for lost members of the group.

**Fix.** Where a vouch is refused, the plan lists those nodes as given up, and recovers the group.

**Test.** `TestForcedRecoveryCoversAMetadataVoterOnAnotherHost`.
