# CPU-starved nodes admitted nearly all queries while they refused writes

**Found by** a load test of 96 nodes on three cores, with and without dashboards.

**How it showed.** With 32 nodes on one core, dashboards cut the goodput of writes to under half, and 2% of the queries were refused at their admission.

**Cause.** The pauses between queries followed the median of the writes that ended in time. It stayed low, while the writes that waited for the directory took seconds or timed out.

**Fix.** A CPU-starved process pauses its queries while a live write is late. [The measurements](../retry-avalanche.md#queries-on-cpu-starved-nodes) include what is left.

**Tests.** `TestCPUStarvedNodeWithLateWritesServesFewQueries` and `TestOnlyLateLiveWritesPauseTheQueriesOfACPUStarvedNode`.
