# Nodes with cold caches refused panels

**Found by** a model's load test on 48 machines: 851 panels got 503 in the first 5 s, while a directory call took 54 ms.

**Cause.** A query's wait for the directory counted as its latency, from which admission computes the pauses between queries.

**Fix.** The query's slot is suspended during that wait, for up to 1,024 queries per node. [metadata-leader-load.md](../metadata-leader-load.md#refused-panels) has the measurements.

**Tests.** `TestSlowDirectoryCausesNoRefusedQuery`, `TestQueriesThatWaitForTheDirectoryAreBounded`.
