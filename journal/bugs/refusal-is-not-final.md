# Refused and abandoned rows were stored later

**Found by** an independent model's tests of the Go client and of `import`, on real processes.

| How it showed | Cause |
|---|---|
| Rows that the series limit had refused overwrote a later batch, when a paused node resumed with the first attempt | A shard that refused every row of a part recorded nothing |
| After a 413 for one part, a delayed attempt of another overwrote the next file | The client ended a batch at the first permanent error, whatever it had sent before |
| A resumed import undid a correction | After a 413 it sent all pending blocks again under new IDs, also the stored ones |

**Fix.**

- A part whose rows are all refused commits as a command without rows, with its omissions. That holds for line protocol too.
- The client tracks whether an attempt had an unknown outcome. If so, a permanent error does not end the batch until the shard has canceled the ID, or has said that it applied the part.
- The client divides a batch only after canceling its ID. The successors' IDs derive from it, so a resumed import is led to the same ones by the shards, and its checkpoint needs no batch size.
  A block holds back the later ones that overlap it until its pieces are stored, and a failed block stops them.

| Option | Why not |
|---|---|
| Retry the unknown part until it has an answer | It may get 413 for ever: a cold cache or another route makes the request larger |
| Cancel by listing every row as omitted | At 8 bytes per row, that request is too large as well |
| Keep the batch sizes in the checkpoint | A resumed import cannot tell whether the block that now gets 413 was stored |
| Cancel the ID for good | A `.failed` file, or a `Batch.ID`, could never be written after raising the limit |

A final refusal would also have made a `.failed` file useless, so it now holds the refused rows under a new ID.

**What remains.** Before format version 4 the old behavior of a refusal stays, and `import` fails at a 413.
A delayed attempt that commits between a refusal and its record is [another bug](retry-reports-stored-rows-as-refused.md#concurrent-copies).

**Cost.** A refusal of all rows takes a log entry and 1 batch record per row. Each 413 takes two more small requests, for every block, where the import used to learn a size once.
Without a spool, a 401 after an unknown attempt is retried instead of failing the batch.

**Tests.** `client/successors_test.go`, `TestRefusalOfEveryRowOfAShardIsFinal`, `TestResumedImportAppliesNoDividedBatchTwice`, `TestRenamedFailedFileStoresOnlyTheRefusedRows`. The three reproductions pass.

## The directory limit

**Found by** an independent model's test with line protocol. A line that a full directory refused had no shard that could record it. Once there was room, a delayed attempt stored it over a later value.

**Fix.** A full table reserves a destination for the turbine, as it keeps one for a deleted turbine. The node [retains](rebuild-forgets-rowless-batches.md) it, and sends that shard a part with the omission.
The Go client gets the reserved route and sends the rows, which the node then refuses like those of the series limit. So released clients are covered too.

| Option | Why not |
|---|---|
| 503 for the whole batch | A gateway with one wrong line in every batch stores nothing. It remains the answer once the reservations are used up |
| Record the refusal on a shard chosen by the batch ID | Every later batch with such a turbine would have to ask that shard too |
| Hash refused turbines, and remember them in a Bloom filter | Loses locality, and the filter must survive a restore |
| Reservations that lookups do not show | A scan during an outage would find the marker and store rows that the table then denies |

A turbine without a farm had the same cache key for reads and writes, so its reservation would have admitted its next batch. Writes now have their own key, which needs format version 5.

**Cost.** A second lookup and a marker, once per node and refused turbine. Refused turbines fill the leader's table up to 1.75 times the limit, or by 98,304 if the limit is small, and their shard ignores the load.

**Tests.** `TestRefusalByTheDirectoryIsFinal`, `TestReservedDestinationsAreBoundedAndTakeNoEntry`.
