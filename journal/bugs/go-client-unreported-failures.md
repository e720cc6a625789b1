# Failed batches of the Go client that nobody was told of

**Found by** an independent model's test of the Go client on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `Flush` returned nil with 50 failures unreported | The client kept 100 failures and dropped the rest | It keeps 16 MiB of errors and counts the rest, since a program need never call `Flush` | `TestFlushReturnsEveryFailureThatWaitHasNot`, `TestFailuresPastTheMemoryLimitAreCounted` |
| On a full disk, no later client reported a failed batch | The file became `.failed` although its error could not be written | It becomes `.unexplained`, which needs no space, and `.failed` once it is reported | `TestNextClientReportsAFailureThatCouldNotBeStored` |

Leaving the batch file for the next client was rejected: that would apply it after later batches.

**Cost.** Up to 16 MiB in a program that never collects its failures. Both reproductions pass.

**A failed file held stored rows** (a lead from reading). If one shard refused a batch and others stored it, the `.failed` file kept all rows. Sent again once the shards had forgotten the ID, they would overwrite later values.
It now holds the other rows alone. Test: `TestRenamedFailedFileOmitsThePartsThatWereStored`. The file stays whole if a part that was too large to repeat has rows that are not known to be stored.

**On a full disk it stayed whole too** (a lead from reading). Its ID kept the stored rows from being applied again, but a refusal is final for that ID, so renaming the file stored nothing.
An empty `.untrimmed` file now marks it. After the rename, the client sends it under its ID, learns again which rows are missing, replaces the file with those, and sends them under the derived ID.
Test: `TestFileThatFailedOnAFullDiskStoresOnlyTheRefusedRows`.

| Option | Why not |
|---|---|
| Rewrite the file in place | A crash in between destroys the only copy of the refused rows, and a copy-on-write file system needs space for it |
| Reserve a bitmap in each file | An earlier client could not read the spool |
| Keep the batch unfinished until there is space | A spool that has filled its own disk would stop |

Without a free inode there is no marker, and the file must be renamed twice. The fake engine of the tests acknowledged the retry of a trimmed batch, unlike a shard; it now reports the omitted rows.

**A trimmed file held stored rows under a new ID** (a lead of an independent model, with a proxy whose limit differs between nodes). A shard refused some rows of a part and stored the others.
The request that confirms those got 413, so they counted as not stored, and the renamed file undid a correction. Such an answer now makes the attempt uncertain, so the client asks the shard before it gives up.
The same mistake counted as missing the successors that an earlier client may have sent; that file now stays whole.
Tests: `TestRenamedFailedFileRepeatsNoRowOfATrimmedPart`, `TestInheritedBatchWithAnUnsentSuccessorIsNotTrimmed`. Cost: without a spool, a 401 for that second request is retried.
