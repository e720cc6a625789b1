# Merging one column at a time

## Problem

On `fleet`, each replica spent 70 to 90 ns per reading on the flush, two merges and the rollups, and 100 to 125 without AVX-512. The aim was half of that, with the same formats and sizes.

A flushed `fleet` segment has 17,000 columns of 85 values on average, and 94% of them have gaps. Presence sets took 9% of a flush, 12% of a merge and 18% of the rollups.
A merge decoded 16 blocks whole and built a whole output block: about 3 MB, against 1 MB of L2. Its time varied threefold with the host's other load.

## Result

The stages of `BenchmarkWriteStages`, on recorded commands. Old and new alternated three times on one core of a shared machine, at load averages of 60 to 100. Times are in ns per reading and replica.
AVX2 is the same processor with `GODEBUG=cpu.avx512vbmi2=off`.

| | | Flush | First merge | Rollups | Dense merge |
|---|---|---|---|---|---|
| `fleet`, AVX-512 | Before | 21.9, 22.1, 19.4 | 32.3, 25.8, 22.2 | 13.4, 14.5, 12.5 | 22.3, 21.2, 17.7 |
| | After | 17.1, 18.1, 18.6 | 12.1, 11.3, 13.0 | 8.9, 7.7, 9.3 | 13.7, 12.9, 13.8 |
| `fleet`, AVX2 | Before | 28.7, 25.1, 28.4 | 38.4, 27.7, 39.6 | 18.3, 17.5, 18.4 | 35.6, 28.6, 37.8 |
| | After | 22.2, 24.5, 20.1 | 20.0, 18.3, 15.2 | 12.5, 10.2, 10.6 | 27.0, 21.9, 26.5 |
| `tidy`, AVX-512 | Before | 7.4, 7.5, 7.5 | 4.8, 5.6, 5.2 | 7.0, 6.6, 7.2 | 6.1, 6.7, 6.7 |
| | After | **8.5**, 7.2, **7.8** | 4.8, 3.6, 4.1 | 4.7, 3.9, 5.3 | 5.6, 4.2, 6.1 |
| `tidy`, AVX2 | Before | 8.6, 9.0, 8.4 | 8.6, 8.6, 7.2 | 9.9, 9.0, 8.7 | 17.0, 12.1, 13.0 |
| | After | **9.6**, 7.6, 7.0 | 6.1, 5.0, 4.5 | 5.1, 5.8, 4.9 | 9.7, 11.9, 10.4 |
| `narrow`, AVX-512 | Before | 78, 72, 76 | 37, 34, 46 | 37, 29, 39 | 16, 15, 20 |
| | After | 71, 64, 65 | **48, 38**, 43 | **39, 33**, 36 | **20, 21**, 19 |
| `narrow`, AVX2 | Before | 79, 74, 72 | 43, 46, 49 | 45, 41, 41 | 19, 21, 24 |
| | After | 73, 60, 66 | 37, 35, 36 | 38, 31, 37 | **20**, 17, 19 |

Bold runs were worse. The sum fell by about 35% on `fleet` and by 15 to 27% on `tidy`. **That misses the aim, and the flush of `tidy` did not gain.**
Part of the merges' gain is that they now suffer less from other load: in its quietest run, the old first merge of `fleet` took 11.7 ns.

In one pair of 60 s on three nodes with 12 shards at 8 M/s of `fleet`, against release 0.3.0, the flushes of all three took 37 ns per reading instead of 47, and merges 46% less per byte written.
After all merges, `bench/storage.sh` gave 0.366 bytes per reading on `tidy`, 0.970 on `fleet` and 0.199 on `narrow`, and 3.0, 3.1 and 11.7 times that written.

| Bytes per reading | Flushed | First merge | Dense |
|---|---|---|---|
| `tidy` | 0.4220 to 0.4208 | 0.3704 to 0.3675 | 0.3397, unchanged |
| `fleet` | 1.3194 to 1.3135 | 1.1049 to 1.0977 | 1.0178, unchanged |
| `vibration` | 1.574 to 1.586 | Not measured | 1.5404, unchanged |

## Each change

The host's load changed by the second, so binaries ran at the same time. The kernels were not timed one by one; their figures are shares of profiles.

| Change | Gain on `fleet` |
|---|---|
| A merge leaves numbers encoded. If one pass makes a whole block, it decodes, scatters and encodes one field before the next. With the kernels of the next three rows | First merge 37.4 to 21.1 ns, dense 26.3 to 17.1, flush 20.8 to 20.0 |
| Presence sets travel as bitmaps, with kernels between bitmaps, positions and gaps | 9.3% to 7.3% of a flush; 18% to 10% of the rollups |
| Kernels for printed floats, the search for a scale, common factors, and remainders wider than 8 bits | Their scalar loops were 9% of a flush |
| The predictor is chosen from three vectors instead of eight scalar samples | 4.9% to 2.6% of a flush |
| Equal presence sets share their positions; the decoder reads its input in place; inputs read 32 KiB ahead instead of 128 | First merge 21.1 to 17.3 |
| Prefetching the pieces of a field | 17.3 to 16.1. It cost `narrow` 13%, so it needs 512 values |
| Integrals and the sums of directions by vector | 27% of the rollups before, and 43% on `tidy`; under 7% after on `fleet` |
| AVX2 kernels, and a table for unary codes | See below |

## What failed

- **The first version made processors without AVX-512 slower:** a flush took 31.3 ns instead of 28.3. The larger sample of the predictor and the copy of dense columns were cheap only with vectors,
  and the published main number came from such a processor. Measure both kernel sets. The rollups now have one AVX2 version for all, because two would double the assembly for a few percent of their time.
- Three windows of eight values chose worse predictors for long columns, and the first merge of `tidy` grew by 1%. From 512 values on, the sample is spread evenly. Flushed `vibration`, which oscillates, stays 0.8% larger.
- Prefetching the next source's rows between the columns of a flush left the share of that wait where it was (5.5% against 5.9%). It was deleted.
- Wrong guess: I counted 400 cycles for a column of 85 values, against 2,300 measured, and expected the flush to halve. Its encoding fell by a third, but that was only a third of the flush.

## What is left

A flush of `fleet` in three running nodes, at about 12 ns per reading and replica:

| Share | | Floor |
|---|---|---|
| 27% | Encoding values | About 10 instructions per value. Less needs 16-bit or 32-bit lanes throughout |
| 19% | Parsing rows into the matrix | 11 instructions per value, on a chain of two loads per lane. The vector row check costs three quarters as much without storing anything, so a vector parser was not built |
| 16% | The kernel: page cache, two new files, four syncs | A manifest that is appended to would save about 5%, and needs a new format |
| 14% | Listing, copying and sorting a source's rows | One read of the memtable from memory |
| 6% each | Selecting and decoding cells; presence sets | |

| Not built | Why |
|---|---|
| A second merge that copies blocks, with the dense encoding in the first | Late rows need overlapping blocks in one file, and so a new format and new readers. It would save about 15 ns, but only after hours, and would cost the first merge more |
| Rollups from a merge's columns | Decoding is a third of their time, and few buckets are complete in a first merge |
| Hints from the previous flush | Replicas would no longer write equal files after a restart |
| Memtables of 16 MiB | By estimate a fifth of the flush, for twice the memory and log to replay |
| Blocks that span sources, for `narrow` | By estimate it would write 8 times what it keeps instead of 11, which still misses 4: see [storage-floor.md](storage-floor.md) |
