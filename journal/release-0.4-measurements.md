# Measuring the release after 0.3.0

[docs/performance.md](../docs/performance.md) has the ranges. 0.3.0 is e4fd0fe, and the first working version bb8786f. The main number, and most other rows, are of de7e26d, with the load generator of 0.3.0 for the main number.
Four small server changes followed: a TLS frame wakes no thread (0b18385), paced route prefetches (b74feb9), two constants of the query limit (69d2368), and longer deadlines for a shutdown token (815c5cf).
The rows without queries, the peers and the catch-up are of a build that has the first and the third. The kill and restart rows are of 3aa8a79.

## The main number

Six 8-vCPU machines with AVX-512, one pair of 10-minute runs each, in alternating order. Millions of readings per server CPU second.

| | 0.4.0; 0.3.0 | | | Ratios |
|---|---|---|---|---|
| `tidy` | 3.66; 3.44 | 2.77; 2.15 | 3.68; 2.08 | 1.06, 1.29, 1.78 |
| `fleet` | 1.54; 1.12 | 1.91; 1.48 | 1.45; 1.32 | 1.38, 1.29, 1.10 |

So the median gain is 29% on both, where the targets needed 60% and 80%. All twelve data checks were clean. The spread of the ratios is the machines' drift: 1.78 is no more believable than 1.06.
In the last `fleet` pair the new version's write p99 was **122 ms against 64**, and its panels were worse too. That run has no profile, so the machine and the code cannot be told apart.
One `fleet` run of 0.3.0 refused 75 panels; no run of 0.4.0 refused any. Runs of two minutes on another machine gave 4.66 and 2.09, so a short run on a fast machine flatters the figure.

On the 32-vCPU machine, with pinned nodes and two clusters side by side, `tidy` gave 2.80 and `fleet` 1.59 while builds ran beside them. On the idle machine `tidy` then gave 3.49, and 0.3.0 2.55 on the other half.
0.3.0's published 3.1 was from another such machine, so figures from different machines do not compare.

The catch-up's CPU ratio on `tidy` is 0.42 in all three pairs, against 0.4. It was not profiled.

Without queries the write path barely moved: 0.98, 1.02 and 1.17 times on `tidy`, and 1.01, 1.15 and 1.19 on `fleet`. Its p99 rose by 1 to 7 ms, presumably from the polling interval. The gain is in the wake-ups that dashboards cause.

## The profile

15 to 20 s of all three nodes in the steady state. Shares are cumulative and overlap. The floors are those of [dashboard-cost.md](dashboard-cost.md) and [roofline.md](roofline.md).

| | `tidy` | `fleet` |
|---|---|---|
| Serving queries | 39% | 49% |
| Of that: latest values, with printing and sending | 18% | 40% |
| one sensor's readings | 13% | Under 7% |
| Sending answers, those of writes included | 13% | 18% |
| Write requests, with parsing | About 6% | 7% |
| Receiving frames, with consensus, apply and the replies | 15% | 8% |
| Flush and merges | 13% | 21% |
| System calls, across all rows | 29% | 31% |

The shares are nearly those of 0.3.0, because every row fell a little. The bottleneck is still the farm panel: 1.15 GB of JSON a second on `fleet`. Sending that alone takes 0.45 cores, at the cost of a bare server, and the whole budget is 1.65.

## Expected to gain most next

1. Fewer bytes per farm panel, with a client that accepts them: a deflate writer that knows the layout, or only the values that changed. The yardstick's client accepts neither, so it would be reported apart.
2. Fewer, larger segments for the recent past. One sensor's hour costs ten times its floor in a dozen segments, and flushes of a few rows per source cause `narrow`'s write amplification.
3. Read peers only at the polls, with a shorter interval for confirmations, for an estimated 6%; then the cold 100 µs of each small query.

## What got worse

| | 0.3.0 | 0.4.0 | Why it stays |
|---|---|---|---|
| The median panel | 1 to 2 ms | 6 to 7 ms | Polling is worth 10 to 20% of the CPU time |
| A backlog's rate on a full machine | 13 to 15 M/s | 7 to 9 | Live writes meet their p99 only so |
| 24 nodes against 3 | 0.55 to 0.69 | 0.45 to 0.53 | Both got faster, three nodes more |
| The slowest write on 48 empty machines | Under 1 s | 1.4 to 5 s | Not solved: [small-machines.md](small-machines.md) |
