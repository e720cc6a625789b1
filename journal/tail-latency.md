# Tail latency during catch-up, moves and leader changes

## Problem

The p99 acknowledgment during catch-up was 1.6 to 3.0 times the p99 before, replica moves raised it to 181 ms, and a paused node cost 0.9 s. Every request touches nearly every shard, so whatever stalls one shard stalls all requests.

## Causes and changes

| Cause | How it was found | Change |
|---|---|---|
| A returning node made both others seal and flush 120 shards at once, on two of their four cores | The per-second series: the p99 peaked with the leaders' CPU, at 2.1 to 2.7 cores against 0.7 to 0.9 | A leader node proposes one such seal per tick, only while it has no flush running, and at least one per 100 ms |
| Those seals put all shards' later seals in step | Reading | The seal after a catch-up has a staggered size, like a shard's first. Its gain was not measured |
| A leader that was handing over, or not yet ready, refused proposals. The sender resent after one, two and three ticks of 25 ms | Reading | The replica holds them for up to 200 ms, and then appends them or names the new leader |
| Creating a replica synced directories under the `Host` mutex | Logging holds of the mutex over 15 ms on a busy machine: 57 in one resize | The store opens in a background job |
| The slowest of 40 elections, each after 600 to 900 ms, decides what a pause costs | Arithmetic | 600 to 750 ms. The minimum, which guards against false elections, is unchanged |

## Measurements

A quiet 32-core machine, three nodes of four cores, 10 M/s, a 20 s pause, three alternating runs. The second row has the first three changes.

| | Mean p99 per second during catch-up, `tidy` | `fleet` | Worst second | Current after | Worst acknowledgment at the pause |
|---|---|---|---|---|---|
| Before (p99 38 to 41 ms without a fault) | 52, 88, 65 ms | 46, 72, 61 ms | 56 to 139 ms | 2.2 and 3.2 s | 874 to 982 ms |
| After | 44, 43, 44 ms | 46, 44, 44 ms | 52 to 61 ms | 4.2 s | 822 to 887 ms |

Paced seals explain the first three columns, since leadership returns only after the catch-up; they cost 1 to 2 s of convergence. Held proposals explain the last column. In the simulation they cut a write
during a leadership transfer from 33 to 14 ms. With the narrower election spread, two runs of `fleet` gave 783 and 826 ms.

3 nodes to 12 and back, `fleet` at 4.1 M/s on 16 cores and one disk, one run each; the p99 before was 37 ms. Three more runs, among them both of the old code, are void: the host withheld a tenth of the CPU time.

| Mean and worst p99 per second | Growing | Shrinking | Rolling restart |
|---|---|---|---|
| Held proposals and paced seals | 39; 45 ms | 48; 103 ms | 56; 93 ms |
| And stores opened in the background | 37; 39 ms | 43; 88 ms | 51; 68 ms |

No attempt got a 503. Three attempts per run found the restarting node's port closed or reset, and succeeded on the next node.

## Wrong guesses

- **The return of leadership** was suspected for the catch-up's p99. It comes 3 s after the catch-up, and only one of six runs of the old code had a slow second then (73 ms).
- **Leader lookups after a move.** Tracing slow writes showed them resent to the right leader in the same tick.
- **Merges, WAL rollover and garbage collection.** In 50 s of `tidy` at 4.1 M/s with 1,000 dashboards after 17 minutes of data, the five seconds with a merge had a p99 of 33 to 40 ms, the others 26 to 47 ms, and the worst acknowledgment took 56 ms.

## Left

About 25 ms of every p99 is `--batch-delay`. Single seconds of a shrinking cluster still reach twice the p99; the cause is unknown. A slow node still costs about 3 s of high latency at each attempt to lead ([slow-nodes.md](slow-nodes.md)).

On a machine with half the CPUs, `fleet` at 10 M/s still has a ratio of 2.5 to 2.7 (docs/performance.md). The downloads, installs and seals then probably compete with live writes for the same cores; pacing by the live latency was not tried.
