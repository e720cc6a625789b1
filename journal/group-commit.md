# Group commit: at once, or after a delay

[batching.md](batching.md) has replaced the waves and steps described here.

Setup unless stated: three nodes and the generator on one 8-vCPU virtual machine, `tidy` at 4.1 M readings/s, open loop, 15 to 20 s measured. Machines of
this kind differ by up to 30% and have up to 15% steal, so only pairs from one machine are compared. These are single runs; docs/performance.md has repeats.

## Problem

Without any delay, each node sent 2,440 frames and made 720 syncs a second for 200 requests of its own. System calls and the scheduler took
three quarters of the CPU, and parsing under a tenth. A request has about 68 shard parts of 1.5 rows, so each message also touched a shard's cold state for 300 bytes.

## Options

| Design | Frames/s per node | Syncs/s | p99 | Readings per CPU second |
|---|---|---|---|---|
| At once | 2,440 | 720 | 17 ms | 1.27 M |
| Minimum intervals: 3 ms between frames, 9 ms between syncs | 540 | 104 | 40 ms | 1.45 M (another machine) |
| The same with 6 and 18 ms | 300 | 54 | 48 ms | 1.77 M (another machine) |
| Waves of 25 ms, against 3 ms intervals on the same machine | 360; 395 | 73; 83 | 43; 51 ms | 1.81 → 2.34 M; 1.59 → 1.89 M |
| Waves of 25 ms with 2 ms steps, same comparison | 325 | 59 | 47 ms | 1.83 → 2.22 M |
| Waves of 50 ms, against 25 ms on the same machine | 236 | 52 | 70 ms | 2.31 → 2.60 M |

Minimum intervals put the delay into each of five steps, so a 25 ms batch would cost 170 ms of latency. A wave delays only the first step: a node holds
new writes and releases them when a peer's proposals arrive, which synchronizes the nodes without clocks. Every later step then sees the whole batch
after 1 ms. 25 ms is the default because the p99 target at 10 M/s is 50 ms. `--batch-delay 0` is the "at once" design. Steps are longer in large clusters: scale.md.

## Clients that wait for their answers

Holding is pure loss for a closed loop: nobody else is coming. A node holds only while writes overlap, and stops for 2 to 8 s when a sample of 24 writes has
almost none in the second half of a wave. With 16 connections in a closed loop: 13.2 M readings/s, p50 7 ms, 4.36 M per CPU second.

## Steps that end when their peers have arrived

A trace of one node showed waves splitting: with fixed steps of 1 and 2 ms, a peer that was 1.5 ms late cost a second round of frames and a second sync. Per wave a node had 1.8 syncs and 4.7 timer expiries, and each
runtime timer that moves forward wakes a second thread. Now a step starts once every peer that fed it recently has done so again, and waits four times as long otherwise. Ticks run with a wave if one is within 12 ms, and the one
remaining timer is a timer file descriptor. Context switches fell from 5,900 to 4,000 a second in three nodes.

Side by side on a quiet 32-vCPU machine, `tidy` at 4.1 M/s without queries, three runs:

| | M readings per CPU second | p50; p99 |
|---|---|---|
| Fixed steps, waves of 25 ms | 5.11, 5.43, 5.55 | 21; 36 ms |
| Steps by arrival | 5.57, 6.28, 6.42 | 19; 33 ms |
| The same with waves of 40 ms | 6.39, 6.96, 7.14 | 28; 48 ms |

40 ms was tried as the default and withdrawn. With 1,000 dashboards it gains only 3 to 8% (`tidy` 2.41, 2.86, 2.88 against 2.60, 3.07, 2.98 M) and adds 15 ms to the p99. Sixteen clients that wait for their answers,
and think long enough to look like an open loop, fell from 7.4 to 7.9 M/s to 5.3 to 6.9. `--batch-delay 40ms` makes that trade.

Two changes for such clients were in the same runs: a wave leaves as soon as it holds as many writes as were recently in progress at once, and a repeated sample is smaller and doubles the suspension.
Four clients got 3.3, 3.8, 3.6 M/s against 2.1, 3.6, 3.4, despite the longer wave. They were not timed apart.

Not built: prefetching every shard's consensus state at the start of a step. It would read about 2,400 cache lines per step, estimated at half of what it could save.

## Wrong guesses

- The first test for a closed loop was "four waves in a row with an empty second half". At 12 ms it fired on ordinary open-loop traffic and switched holding off: 1.62 M against 2.39 M.
- Expected fewer threads to save wake-ups. `GOMAXPROCS=2` gave -7% and +15% in two tries; 1 gave +17% with the p99 at 73 ms. Not adopted.
- Expected the cost per reading to be independent of load. The same binary is twice as efficient at saturation as at a third of it: on these machines an idle
  vCPU halts, and each wake-up pays for the exit and for cold caches.
