# Where the time goes

`tidy` at 4.1 M/s without queries, three nodes and the generator on one 8-vCPU virtual machine, after waves and huge pages: 320 ns of server CPU per reading. The split is one node's profile, scaled to the cluster. No merge was running.
The floors are for single-threaded code with warm caches.

| Stage | Share | ns per reading | Floor | Why it is above |
|---|---|---|---|---|
| Parse | 8% | 25 | 22 | At the floor |
| HTTP, body reads, splitting by shard | 15% | 48 | 10 (one copy of 21 bytes, two system calls per request) | `net/http` starts a goroutine per request; each wake-up leaves a halted vCPU |
| Consensus and routing: 68 parts per request, three replicas | 23% | 74 | about 10 | Cache misses: a shard's state is visited once per wave and is cold again by the next |
| Linking rows into memtables, three replicas | 8% | 24 | about 3 | A follower applies a wave later, when the rows are cold |
| Sending and receiving frames | 10% | 32 | 6 | About 9 frames per wave and node instead of 8; loopback TCP |
| WAL | 4% | 13 | 5 | 63 syncs a second instead of 40 |
| Flush, three replicas | 12% | 38 | 19 | Transposition misses the cache |
| Scheduler and the rest | 20% | 66 | 0 | Thread wake-ups |

The floors sum to about 75 ns, or 13 million readings per CPU second. No line is more than a quarter of the total, and the compute-bound stages are within a factor of two of their floors.
The rest is the price of being idle between small pieces of work: the same binary is about 1.5 to 2 times as efficient at saturation on these machines.

The binary protocol removes only the parse and part of the HTTP line, which is why it gains about a fifth and misses its target.

## Tried

| Change | Gain by itself |
|---|---|
| Waves instead of sending at once (group-commit.md) | About 1.8 times, from 1.34 and 1.38 M to 2.47 M on `fleet` over 10 minutes, huge pages included |
| Huge pages (huge-pages.md) | 13 to 18% |
| Waves of 50 ms | 12%, not adopted: p99 70 ms |
| Four parts per request instead of 68 (shard-key.md) | 21 to 26% on `tidy`, not adopted |
| Only the leader encodes (segment-shipping.md) | 11 to 12% at a small seal, not adopted |
| Fewer threads | None that could be measured |
| Read rounds ask one follower instead of two | Halves their frames by construction; not timed by itself |

## Expected to gain most next

1. One log entry per shard and wave instead of one per request. Consensus and apply (31%) would handle a fifth of the elements.
2. A write path without `net/http`'s per-request goroutine and timers, with the wave's steps on one thread (up to a quarter).
3. Cheaper dashboards, which cost as much as ingest: columns in the memtable for fields that are being watched, and cached label text for `latest`.
