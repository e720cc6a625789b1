# `tiering run` followed the segments that became due while it ran

**Found by** a load test on 48 machines, and reproduced on three nodes with small seals.

**Symptom.** With `--after 2m`, the command took about two minutes at five times the usual CPU use, and wrote ten times as many bytes of rollups as of flushes.

**Cause.** The run waited for every due segment up to the end of the log at its start. While one object was installed, the next segment became due. Each took an object of its own, and an update of all series' rollups on every replica.

**Fix.** Once all nodes have reported and flushed, `advanceOrders` lowers a shard's limit to the end of its due segments. While a live node does not answer, the limit stays. [Measurements](../tiering.md#the-cost-of-tiering-run).

**Tests.** `TestRunUploadsOnlyWhatWasDueAtItsStart`, `TestRunKeepsItsLimitWhileABacklogMayBeUnknown`.
