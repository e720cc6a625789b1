# Each flush built copies of rows that no cache would keep

**Found by** an independent model's test of a node with 256 MiB at its series limit: 470,000 sources of one 106-byte string on four shards, with occasional `latest` queries of all. No release had it.

**Symptom.** The peak resident memory was 310 MiB, where 276 are allowed.

**Cause.** A flush built its shard's `flushedRows` up to 1 GiB, uncharged. Here that was about 14 MB, and the cache then dropped it as too large.

**Fix, in part.** The copies end at the size of an entry that the caches can afford at that time. Further sources are read from their segments.

| Build, run side by side on four cores | Peak MiB |
|---|---|
| Before | 310 |
| Bounded copies | 294, and 294 in another run |
| No copies | 265 |

**Still open.** The peak stays above the limit, and the cause of the remaining 29 MiB was not measured. The array is still charged only once it is complete.

**Test.** `TestCopiesOfFlushedRowsEndAtTheSizeThatACacheKeeps`.
