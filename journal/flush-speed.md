# Apply, flush and merge speed

## Flush

`go test ./internal/store -run '^$' -bench WritePath -benchtime 1x -seals 28` on an 8-vCPU virtual machine with AVX-512, three alternating runs, in ns per reading and replica. Each row adds to the one above.

| Version | `tidy` | `fleet` | `narrow` |
|---|---|---|---|
| Release 0.1.0 | 10.2 to 12.3 | 25.5 to 33.7 | 131 to 195 |
| With the row check, which does not touch the flush | 8.8 to 10.4 | 26.3 to 28.8 | 112 to 144 |
| Rows listed by source instead of copied twice; four scalar lanes instead of gathers | 7.6 to 7.9 | 20.7 to 21.1 | 131 to 133 |
| Masks and signs by vector; presence sets and batch records without unpredictable branches; the least residual as the first candidate factor | 6.8 to 7.5 | 17.4 to 20.6 | 109 to 126 |
| Prefetching rows; shared timestamps | 6.3 to 6.5 | 16.5 to 18.1 | 108 to 135 |
| Final | 5.8 to 6.7 | 15.5 to 17.8 | 107 to 123 |
| Release 0.1.0, AVX-512 disabled | 15.5 to 19.1 | 33.6 to 38.1 | 143 to 161 |
| Final, AVX-512 disabled: five AVX2 kernels | 9.1 to 10.2 | 22.0 to 25.5 | 95 to 112 |

The first two rows run the same code, so their difference is the noise, and `narrow` is barely outside it. In profiles of three nodes, prefetching cut the copy of a source's rows from 140 to 57 ns per `narrow` reading.

- The gather kernel stopped at a row's first jump or string. The scalar lanes handle both, and need no vector unit.
- Wrong guess: I expected 3 cycles per value from four lanes of 17 instructions, and saw about 7 on a busy host. The loop was bound by instruction throughput, not by latency. It now stores each tag and word raw, in 10.

## Apply

One profile each of three nodes at 4.1 M/s of `tidy` on a busy machine, in ns per reading over three replicas, the row check included.

| Version | Apply |
|---|---|
| Scalar row check | 26.1, of which 13.0 are not the check |
| Vector check; the last chunk cached; a plain store instead of `XCHG` | 16.1 |
| Prefetching committed entries, and the link and chain that they will touch | 11.1 |

`XCHG` waited for the link's cache miss, and was 55% of the linking loop on `narrow`. What remains is the misses on the store, its mutex and the memtable, which only prefetching across shards could hide.
The benchmark above does not prefetch, and there apply rose from 1.5 to 3.0 ns, because the check reads whole rows from memory.

## Merges

Merges are bound by memory: 16 decoded blocks and the output take about 3 MB, against 1 MB of L2. Their time varies by a factor of two with the host's other load, which hides most differences.

| First merge, same runs | `tidy` | `fleet` |
|---|---|---|
| Release 0.1.0 | 6.3 to 8.6 | 14.8 to 36.4 |
| The same merge code, with a later row check | 4.9 to 6.7 | 17.7 to 31.4 |
| Final: dense columns go straight to the output; presence sets decode without branches | 3.0 to 4.8 | 14.8 to 23.3 |
| Not kept: prefetching each input's next column | 3.6 to 5.9 | 16.2 to 29.8 |
| Not kept: also decoding each input column on demand into one small buffer | 3.4 to 5.4 | 14.9 to 30.5 |

The dense merge showed no gain: 5.6 to 9.0 ns on `tidy` before, and 7.1 to 11.6 after, with other inputs because merge phases changed.
Copying encoded blocks was again not built, since late rows make nearly all neighbors overlap. Encoding each output column as soon as it is merged is the untried half.
It was built later: see [column-at-a-time.md](column-at-a-time.md).
