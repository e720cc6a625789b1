# One InfluxQL statement combined two states of a shard

**Found by** an independent model's review of the caches, and by another's test of queries beside writes: up to 6% of the answers.

**Cause.** The window cache may answer from a state that another query has advanced it to. That equals a renewed snapshot, which is linearizable for a single read. But `aggregateRecent` allowed it for a held snapshot too, whose other reads stay behind.

**Fix.** A held task accepts no later state, as it accepts no renewal. Forbidding it for all queries was not chosen: concurrent panels would then bypass the window whenever another was a write ahead. That cost was not measured.

**Test.** `TestHeldSnapshotIgnoresALaterWindow`.
