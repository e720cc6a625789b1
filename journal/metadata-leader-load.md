# The metadata leader's share of a cold start

## The problem

On 360 one-core machines, 300,000 new turbines kept the metadata leader 98% busy for 3 s, and delayed writes by up to 4.5 s. It was then 86% busy for 10 s with the routes for panels.
On 48 machines, 851 panels were refused in the first 5 s ([where-the-time-goes.md](where-the-time-goes.md)).

## Method

A real metadata group of three processes had its leader alone on one core. A fourth process, with a temporary patch, ran 1,000 real `Router`s, of which the 32 relays called that leader over loopback.
They wrote 300,000 turbines in 3,086 farms within 3 s, and planned 1,000 panels a second for 24 s. Each call was delayed by 2 ms, and each marker took 15 ms. No readings were written, so a latency is the wait for routes alone.
Only the relays and one relay's nodes prefetched. A *shared* leader had three busy loops on its core, and a *stalled* one was stopped for 80 of every 100 ms. None of this has run on separate machines.

## Changes

| Change | Figure | Before | After |
|---|---|---|---|
| The prefetch sends runs of names with one route, which the key log stores as they are sent | The leader's CPU time in seconds 4 to 16, shared; one run before, two after | 3.30 s | 0.87, 0.85 s |
| | Its bytes; those of one relay per page | 221 MB; 190 kB | 79 MB; 66 kB |
| | The panels' p99 in seconds 4 to 8, 8 to 12 and 12 to 16 | 740, 707, 338 ms | 253, 95, 57 ms |
| Pooled requests, sized buffers, and no turbine lookup for an unknown farm | The leader's allocation in the first 4 s, three runs | 235, 224, 230 MB | 110, 109, 107 MB |
| | The slowest write, shared | 627, 289, 556 ms | 357, 298, 293 ms |
| While the table fills, a relay answers `FindAssignedRoutes` from its cache | The leader's bytes in the first 4 s | 16.4 MB | 9.2 MB |
| | The writes' p50, shared; stalled. One run each | 128; 372 ms | 134; 259 ms |
| With that, an idle node may send two calls without an interval | The writes' p50, shared | 134 ms | 64 ms |
| The last two together, stalled, eight pairs | The writes' p50 | 215 to 372 ms | 92 to 197 ms |
| | Their p99, lower in six pairs | 425 to 1,008 ms | 269 to 944 ms |
| | The slowest, lower in five pairs | 493 to 1,174 ms | 401 to 1,196 ms |

The leader's CPU time in the first 4 s did not fall measurably: 0.5 to 1.8 s for every version. A fifth to a quarter of it is first touches of the heap, whose cost probably depends on whether the host backs those pages.

A table counts as filling if it grows by a sixteenth within a second. A retry on another node then sends its rows by name. A cluster of up to 16 nodes, and a full fleet with one misconfigured sender, are unaffected.

## Refused panels

The cause was the receiving node's admission. A query held its slot while it waited for the directory, and that wait counted as its latency. The writes were delayed by the same directory,
so the node paused between queries for 64 times that latency, up to 2 s. A query now frees its slot for the wait, and takes it back within [a limit of its own](bugs/queries-bypass-their-limit-after-a-lookup.md). Releasing it for good would let a panel with one unknown name bypass the limit.

Three nodes of one core, 3,000 turbines, 90 dashboards, an empty cluster, and 55 ms added to each lookup, as measured on 48 machines. Three alternating runs of 8 s:

| | Refused, of about 720 | Turbine panel p50; p99, ms |
|---|---|---|
| Before | 33, 34, 33 | 57 to 58; 1,429 to 1,438 |
| After | 0, 0, 0 | 2; 110 to 120 |

## Not kept, or not built

| Option | Verdict |
|---|---|
| The leader releases lookups in groups, every 16 ms, so that they share confirmations and commits | Built. It saved 14 to 18% of the system calls that write on an idle core, none on a shared one, and added 13 ms. A slow leader forms such groups by itself |
| Pages from followers | The leader's pages now cost 0.8 s once. A follower would need its own table, and a rule for the shard epochs |
| No prefetch | Every panel would reach the leader for hours: a relay sees about 30 of 300,000 turbines a second |

## What stands in the way

- Every assignment still passes one core. With a leader that runs a fifth of the time, the slowest write waited for over 1 s in two of the nine runs with the relays answering from their caches.
- The leader still allocates 360 bytes per turbine, most of them in the table's map and in the copies of its records.
- A write's own wait for the directory still counts as a delay of live writes, which lowers the limit on queries. It caused no refusal above.
- A write's route, whose key includes the farm, is not prefetched. Behind a round-robin proxy, each relay asks the leader for every turbine once.
