# Resources of queries and imports that had no bound

**Found by** a model's reading of the journal and the code. Each test failed before its fix, except the one for JSON, which was written after it.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A canceled query kept flushed memtables for a minute | Its worker was blocked in a write to a stalled client | The periodic check of those memtables ends the write | `TestCanceledQueryInterruptsTheClientThatPinsItsMemtables` |
| Patterns allocated up to 3.6 times their estimate | The unit was too small, and Prometheus expands a pattern into up to 256 strings | 576 bytes per unit, and the text counts twice unless it is a list | `TestRegexpEstimateCoversTheAllocations` |
| A damaged Parquet page made the importer allocate gigabytes | The library trusts the page's header, and the size in the compressed data | Both are first compared with the footer | `TestDamagedParquetPageSizeIsRefusedBeforeItIsAllocated` |
| JSON answers could fill the temporary directory | Only the files for HTTP/1.0 were counted | One limit of 4 GiB for all | `TestJSONAnswersShareTheSpoolLimit` |
| haproxy held a request to a paused node for an hour | A failed check affected only new requests | `shutdown-sessions`, while a node that answers "not ready" only drains | `TestHAProxyEndsTheRequestsOfAPausedNode` |

**Cost.** Large patterns are refused sooner on a busy node. A node that misses two checks loses its requests in flight.

**Unchanged.** Queries that have begun may exceed their share by half, small ones by three quarters, and four are never aborted; [memory-budget.md](../memory-budget.md) has the reasons (`TestKnownIssueSmallQueriesExceedTheMemoryShare`).
A Parquet file whose footer agrees with a huge page is still read.
