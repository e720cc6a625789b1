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

## With dashboards and merges

Commit `58e15c9`, a 20 s profile of all three nodes in the seventh minute of the main number's first run. The machine has no AVX-512. Shares are cumulative and overlap a little: reads take snapshots inside the replica layer.

| Stage | `tidy`, 388 ns per reading | `fleet`, 862 ns | Floor on `tidy` |
|---|---|---|---|
| Serving queries | 36% | 42%, and more on worker goroutines: reading shards is 47% in all | Sending the answers alone is 9% (35 ns) |
| Answering peers' queries and read confirmations | 6% | 7% | |
| Replica layer: consensus, apply, frames | 15% | 10% | 19 ns, or 5% |
| Receiving and parsing writes | 7% | 5% | 28 ns, under the earlier estimate of 32 |
| Flush | 7% | 10% | 19 ns, or 5% |
| Merges | 4% (8 and 11% in two other samples) | 8% | |
| WAL | 2% | 1% | 5 ns |
| Scheduler | 10% | 4% | 0 |
| Kernel, across all rows | 31% | 25% | |

The target of 4 million allows 250 ns. Writes, flushes and merges now take about 150 of them, so the bottleneck is the dashboards: mostly printing and sending a farm's 6,700 latest values 250 times a second,
and on `fleet` the fleet mean, whose window cache overflows at 4 GiB (live-queries.md).

| Change since the first table | Gain by itself, without queries |
|---|---|
| The runtime's monitor thread at its slow period (wake-ups.md) | 10 to 25% |
| The same through 5 ms of timer slack on that thread; not adopted, since only a privileged process can set it directly | 19 to 25% |
| Steps by arrival (group-commit.md) | 9 to 16% |
| A connection loop without `net/http`'s goroutines (wake-ups.md) | 5 to 16% |
| One entry per shard and wave (combined-writes.md) | 8% |

The guess after the first table was that fewer entries would gain most. A thread that did nothing but sleep cost more.

## Expected to gain most next

1. Cache the printed text of a farm's latest values per source until it changes, or let dashboards ask only for changes.
2. Keep per-shard partial aggregates for watched windows, so that the fleet mean needs no window cache.
3. Join the parts that have batch IDs too, which `fleet` and the Go client need.

## After shard assignment

Writes alone now take 140 to 150 ns per `tidy` reading and about 200 on `fleet`. With 1,000 dashboards the totals were 300 and 700, before most of the work on dashboards. So the main number is no longer decided on the write side.

`fleet` in requests of 1,040 readings is the worst write shape: 305 ns per reading, against a target of 250. From a profile of three nodes in seconds 26 to 33, on a busy machine:

| Stage | Share | ns per reading | Floor | Why it is above |
|---|---|---|---|---|
| Parse | 12% | 36 | 28 | The parser's own benchmark is the floor |
| Reading the request, parsing its header, answering | 18% | 55 | 20 (one round trip of 21 µs) | Three reads, one of them empty; `http.ReadRequest` and its allocations are 4% |
| Other work per request: admission, splitting, submitting | 9% | 28 | about 5 | Cold code after each wake-up |
| Scheduler | 14% | 42 | 0 | One thread wake-up per request, and about 30 per batch |
| Frames, consensus and apply, three replicas | 16% | 49 | about 15 | Each entry visits a cold shard |
| WAL | 2% | 7 | 5 | |
| Flush, three replicas | 11% | 33 | 19 | |
| First touch of the heap | 12% | 36 | 0 | Ends when the heap has grown, after about a minute |
| Rest | 6% | 19 | | |

The floors sum to about 90 ns. Without the heap's growth the figure would be 3.7 million. Nothing else above is both large and removable by itself:

- **Polling idle write connections every few milliseconds** would replace a wake-up per request with one per several, for an estimated 20%. The runtime's poller wakes for every packet, so it needs sockets outside `net`,
  with their own deadlines, TLS and handover. Not built.
- **A header parser of our own** would save under 3%.
- **Two processors instead of four** gain 11%, and hurt dashboards under load (runtime-tricks.md).

24 nodes have 0.57 of the efficiency of 3 with dashboards in three runs (0.78, 0.86, 0.84 against 1.37, 1.52, 1.48 million), and 0.45 to 0.50 without. That was before ticks shared the batches' wake-ups. A node there makes 44 syncs,
sends 210 frames and switches threads 1,100 times a second for about 100 entries, so the cost is per batch. Only a longer batch delay would lower it much.
