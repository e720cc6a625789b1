# CPU-starved nodes admitted nearly all queries while they refused writes

**Found by** a load test of 96 nodes on three cores, with and without dashboards.

**How it showed.** With 32 nodes on one core, dashboards cut the goodput of writes to under half, and 2% of the queries were refused at their admission.

**Cause.** The pauses between queries followed the median of the writes that ended in time. It stayed low, while the writes that waited for the directory took seconds or timed out.

**Still open.** A pause of the queries of a CPU-starved process with a late write [was built and undone](../retry-avalanche.md#queries-on-cpu-starved-nodes), because it refused the reads of idle nodes on a busy host.

**Test.** `TestKnownIssueQueriesIgnoreLateWritesBesideAFastMedian`.
