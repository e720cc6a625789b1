# Failed batches of the Go client that nobody was told of

**Found by** an independent model's test of the Go client on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `Flush` returned nil with 50 failures unreported | The client kept 100 failures and dropped the rest | It keeps 16 MiB of errors and counts the rest, since a program need never call `Flush` | `TestFlushReturnsEveryFailureThatWaitHasNot`, `TestFailuresPastTheMemoryLimitAreCounted` |
| On a full disk, no later client reported a failed batch | The file became `.failed` although its error could not be written | It becomes `.unexplained`, which needs no space, and `.failed` once it is reported | `TestNextClientReportsAFailureThatCouldNotBeStored` |

Leaving the batch file for the next client was rejected: that would apply it after later batches.

**Cost.** Up to 16 MiB in a program that never collects its failures. Both reproductions pass.

**A failed file held stored rows** (a lead from reading). If one shard refused a batch and others stored it, the `.failed` file kept all rows. Sent again once the shards had forgotten the ID, they would overwrite later values.
It now holds the other rows alone. Test: `TestRenamedFailedFileOmitsThePartsThatWereStored`. The file stays whole on a full disk, and if a part that was too large to repeat has rows that are not known to be stored.
