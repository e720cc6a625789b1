# A 413 depended on the node's cache

**Found by** an independent model's reproduction on real processes.

**Symptom.** A node that had cached the series stored a batch with an ID on one shard, and answered 503. Every retry on another node got 413, which says that nothing was written.

**Cause.** Rows with cached IDs are several times smaller than rows with names. The limits on the rows for one shard, on all rows and on a request's memory all measured the form that the node happened to have.

**Fix.** The parser keeps an upper bound of the request's size with names. If that could exceed any limit, it starts again without the cache. So a 413 always comes from the same computation.
That computation had to become cheaper, or requests that fitted a warm node would all be refused. The staging buffer doubled, and held the old and the new copy beside the body. It now grows in chunks of 1 MiB.

An independent model then found the same fault with the Go client's own cache: on a node of 256 MiB, a batch of 10 MiB fitted with IDs and not with names.
Buffers above 8 MiB are no longer rounded up to a power of two, and a binary request may use up to 34 MiB of a small node's write memory, so every batch that the client accepts fits.
A further test broke that with one row that a full directory refused: the copy for the omissions was charged while the body was still held. It is now charged afterward.

**Rejected.** Defining the series in an entry of their own, so that a cold node can send IDs: it leaves series without readings after a failure. A formula in place of the second parse: it would have to repeat the parser's encoding exactly.

**Costs.** A request with a batch ID and more than about 12 MB of text is sent with names, as is any request above about a fifth of the memory limit for one request.
A request that fitted only a warm cache now gets 413 at its first attempt. Nodes with different memory limits can still disagree. Buffers above 8 MiB are not reused.

**Tests.** `TestSizeLimitsDoNotDependOnTheCache`, `TestUncachedRequestNeedsAboutThreeTimesItsBody`, `TestLargestClientBatchFitsASmallNode`, `TestLargestClientBatchWithAnUnroutedRowFitsASmallNode`.

## The upgrade step overstated the limit

An independent model's test got 413 for a request of 3.5% of `--memory-limit`, although the upgrade step said 5%. That figure holds only for long lines, since each row with names also has a fixed cost.
A bisection on a node of 1 GiB gave 5.8% for 67 fields per line, 3.1% for one field, and 2.0% for lines of 29 bytes. The manual now has the lower figures.
The limit stays: 0.4.0 accepted more only from a warm cache, which is the bug above.
