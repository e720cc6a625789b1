# Group commit: at once, or after a delay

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

Holding is pure loss for a closed loop: nobody else is coming. A node holds only while writes overlap, and stops for 3 s when a sample of 24 writes has
almost none in the second half of a wave. With 16 connections in a closed loop: 13.2 M readings/s, p50 7 ms, 4.36 M per CPU second.

## Wrong guesses

- The first test for a closed loop was "four waves in a row with an empty second half". At 12 ms it fired on ordinary open-loop traffic and switched holding off: 1.62 M against 2.39 M.
- Expected fewer threads to save wake-ups. `GOMAXPROCS=2` gave -7% and +15% in two tries; 1 gave +17% with the p99 at 73 ms. Not adopted.
- Expected the cost per reading to be independent of load. The same binary is twice as efficient at saturation as at a third of it: on these machines an idle
  vCPU halts, and each wake-up pays for the exit and for cold caches.
