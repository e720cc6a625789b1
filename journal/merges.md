# Merges, deletion and retention

Figures are from `BenchmarkWritePath`, under the conditions in [segment-format.md](segment-format.md).

## Policy

The budget is 3 to 4 bytes written per byte kept. A fan-in of 16 takes a flushed `tidy` segment of under 1 MB past the
128 MiB limit in two merges. From the measured sizes that is (0.414 + 0.361 + 0.341) / 0.341 = 3.3 times, and 3.3 for `fleet`.
`narrow` misses by far, because its flushed segments are four times as large as its merged ones (6.63 against 1.73 bytes).

Tiers go by reading count, not by bytes. Sixteen `narrow` segments merge into one that is only four times as large as an
input, so by bytes it would fall into the inputs' tier and be rewritten with them again and again.

Copying encoded blocks was not built. With 5% late rows, nearly every first-level block overlaps its neighbor, and rollups need the
decoded values anyway.

## Encoding effort

Three alternating runs of the first merge:

| | Dense encoding | Fast encoding |
|---|---|---|
| `tidy`, ns per reading | 10.3, 10.6, 14.3 | 4.7, 4.8, 5.0 |
| `tidy`, bytes | 0.335 | 0.361 |
| `fleet`, ns | 38, 42, 48 | 29, 30, 32 |
| `fleet`, bytes | 1.103 | 1.175 |
| `narrow`, ns | 136, 179, 187 | 103, 116, 160 |
| `narrow`, bytes | 1.78 | 1.73 |

The first merge's output is merged again, so its 8% is temporary. Merges use the dense encoding from 64 MiB of input on.
`vibration` merges cost 38 to 48 ns either way; they were not profiled.

## Moving values

A round of the merge maps input rows to output rows once, and then scatters each field. Fields that are absent from some rows
leave gaps to close. Closing them 8 cells at a time without branches took 0.64 s of a `fleet` run. Iterating over the set bits of
a 64-cell mask took 0.30 s.

## Correctness findings

| Finding | Found by | Rule now |
|---|---|---|
| A segment from index 1 dropped its tombstones, since nothing is older. A repair then inserted an older segment below it, which was marked as clean, and deleted readings came back | Property test, seed 100 | Tombstones stay until retention passes them |
| A segment that omits what a later deletion hides was judged harmless to send, because the deletion is committed. But the follower then shows a state that is no prefix of the log | Simulation | The segment records that index, and the follower refuses reads until it gets there |
| Purging by rank would remove a write that follows the tombstone from an overlapping segment, and a receiver of that segment would lose it | Reasoning | A tombstone applies only to segments that end before it |
| Summaries skip strings, so a string that overwrites a number in an older segment would go unnoticed | Reasoning | Such a field has no summaries in that group |
| Dropping a correction's readings would uncover the older value below it | Reasoning | Expired readings are replaced by a whole day's summaries from all segments, which override every other segment. They are stored as ordinary string readings, so merges, transfers and tombstones needed no new code |

Eight deliberate bugs were inserted to check the tests. Six failed a test at once: two missing syncs, deleting a file while the
manifest is uncertain, summaries over strings, summaries over a deletion, and trusting an expired table of batch IDs. One made a
merge loop forever on a block without columns, which is now harmless. One survived, a cache that showed newer rows to an older
snapshot, and has a test now.

## Batch IDs

A merged record takes 8 bytes. Refusing reuse of an ID needs its hash as well, so records take 16 bytes until a merge finds them
10 minutes old. A 48-bit hash would save 2 bytes, but by estimate would refuse a valid batch every 18 days at 600 batches per second.

Refilling the node's table at start probed a hash map once per shard and batch: 45 to 49 ms per shard, which would be over 5 s for
120 (`BenchmarkOpenWithRecentBatches`). Shards hold mostly the same batches in the same order, so a merge join against
the lists already loaded takes 12 to 14 ms, averaged over 20 shards including the first.
