# What is left in the storage engine

Two targets remain out of reach of local changes. This records the measurements, and what was considered.

## CPU

One node and shard with 5 hours of `fleet`, so that both levels of merges and the rollups run, on a busy machine. A 50 s profile, as shares of the node's CPU: flush 11%, merges 16%, rollups 11%.
With three nodes at 7 M/s and few merges, the flush was 28%, merges 6% and apply 4%, of 162 ns per reading.

| Per reading and replica, best of 7 on warm data | Apply | Flush | First merge | Floor |
|---|---|---|---|---|
| `fleet` | 6.7 ns with a batch ID per turbine; 2.4 in a cluster | 12.8 ns | 10.9 ns | 6.4 ns to transpose and pack dense rows |
| `narrow` | 26 ns | 98 ns | 44 ns | |

Both profiles are flat. On `fleet` the largest functions are the transposition (15% of a flush) and the scatter of values (14% of a merge, bound by cache misses); file writes are 10% and 4%.
The distance from the floor is the shape of the data: 94% of the values are in columns with gaps, a column has 85 values, and each column pays about 1.1 µs for its presence set, float model and predictor.
A `narrow` block has 9 rows, so it is all fixed cost.

| Option | Result |
|---|---|
| Decode a presence set once for neighboring columns; 48% of the columns repeat the previous one | Kept. Their share of a merge fell from 15% to 7% in two profiles of different runs. The time of a merge varied by more than that |
| One merge of 48 segments in place of two of 16 | Not built. It would save a third of the CPU for storage, but a year of a full shard would be 16,000 segments in place of 2,800, each with an entry in memory |
| Copy encoded blocks | Not built. Late rows make nearly all neighbors overlap |
| The leader merges and ships | Rejected earlier, for independent copies: [segment-shipping.md](segment-shipping.md) |

## Bytes written for `narrow`

The target is 4 times the 0.3 to 0.4 bytes that a reading finally takes, so about 1.4 bytes. The merges alone write 1.1. A flush writes 3.6, because a memtable of 8 MiB holds 9 rows of each source,
and their block takes 33 bytes. Even a block without any header, at a first value and eight differences, would be about 1 byte per reading.

| `BenchmarkWritePath/narrow -seal-bytes` | Flush, bytes per reading | Flush, ns |
|---|---|---|
| 8 MiB | 3.57 | 151 |
| 64 MiB | 0.89 | 66 |

Only a larger memtable helps, and even eight times the size misses the target. For 120 replicas it would take 7.5 GiB of memory and of log to replay, so the default stays.
Raising it only where a node has few replicas would improve the one-shard benchmark, and not the three-node cluster that the target is about.

## Small real files

The Kelmarsh events take 40,639 bytes when they are imported with a `turbine` tag, which keeps them on one shard; Parquet takes 49,118. Without one, their 50 shards each repeat the field names, tables and footer,
at least 440 bytes, and the total is 55,179. Both figures omit the empty segments of 86 bytes that forcing a seal creates on the other shards.
