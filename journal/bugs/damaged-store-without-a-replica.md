# A start misjudged damaged stores that no replica uses

**Found by** an independent model's test, which once saw "MANIFEST is missing" on a node whose replica was intact. A model's review of that code found the second bug.

| How it showed | Cause | Fix |
|---|---|---|
| The log reported damage, and nothing was damaged | A process that dies while it deletes a dropped replica can leave segments without their manifest. The start opens every store, and logged the damage before it had read the drop record | Damage is logged only for a store that stays |
| With the write-ahead log lost and the manifest damaged, the start deleted the segments that it had just quarantined | A replica without a record or a usable segment counted as never used | The directory of a damaged store stays, unless the replica was dropped or the node has another of that shard |

The first reached only the log: the dropped replica never started, so neither `status` nor a forced recovery saw it. The original log was not available, so it is not proven that this was its cause.

**Wrong guess.** A race with the scrub. Only `store.Open` gives that message; the scrub rewrites a missing manifest from memory.

**Cost.** If the replica of such a directory is never recreated, it stays until an operator removes it. Each start logs it.

**Tests.** `TestInterruptedDeletionOfAReplicaIsNoDamage` and `TestQuarantineSurvivesTheLossOfTheWAL` failed before.
