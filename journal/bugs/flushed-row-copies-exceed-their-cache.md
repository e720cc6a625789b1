# Each flush built copies of rows that no cache would keep

**Found by** an independent model's test of a node with 256 MiB at its series limit: 470,000 sources of one 106-byte string on four shards, with occasional `latest` queries of all. No release had it.

**Symptom.** The peak resident memory was 310 MiB, where 276 are allowed.

**Cause.** A flush built its shard's `flushedRows` up to 1 GiB, uncharged. Here that was about 14 MB, and the cache then dropped it as too large.

**Fix.** The copies end at a quarter of the size of an entry that the caches can afford at that time. Further sources are read from their segments.

| Build, on four shared cores | Peak MiB |
|---|---|
| Before | 310 |
| Bounded by the largest entry | 294, 294 |
| Bounded by a quarter of it | 272 (one run) |
| No copies | 265 |

**Cost.** A shard copies at most 19 MB at `--memory-limit 4GiB`, or 600,000 sources of one number. The speed of the job with two million sources was not measured again. The array is still charged only once it is complete.

**Test.** `TestCopiesOfFlushedRowsEndAtTheSizeThatACacheKeeps`.
