# Concurrent copies of a batch with accept_partial=false stored some lines

**Found by** an independent model's test of retries at the series limit, beside deletions.

**Cause.** One copy fails its check, and records the refusal on every shard. A deletion makes room, and another copy passes its check and writes to every shard. Each shard kept whichever came first.

**Fix.** Both send the part of the least shard first, and the others only after its outcome. That shard's log thus decides: a copy that finds the refusal there writes nothing, and one that finds rows there completes the batch.
The lookups before a refusal also freed the room that the other copy held, since both have one key. They no longer do.

**Rejected.** Declining a refusal while a check of that key holds room. It costs a successful write nothing, but holds live in a leader's memory, and a copy without new series has none.

**Cost.** A request for several shards with both a batch ID and `accept_partial=false` waits for two commits in sequence. If the first fails, the other shards get nothing. Other requests are unchanged.

**What remains.** A request of over 16 MiB of rows is written in pieces without that order, and so is one that a node of 0.6.0 receives. A copy whose check fails with 503 still frees the shared room. Each gives a `partial write` that says so.

**Tests.** `TestConcurrentCopiesOfAnAtomicWriteStoreAllLinesOrNone`, `TestCheckHoldsItsSeriesUntilItsWrite`.
