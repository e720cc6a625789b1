# Measuring the release after 0.2.0

[docs/performance.md](../docs/performance.md) has the ranges. This has the commits, the single runs that matter, and what went wrong. 0.2.0 is f3bd1e0, and the first working version bb8786f.

## The main number

Three nodes and the generator on one 8-vCPU machine; a column is one machine. Millions of readings per server CPU second.

| | Commit | | | |
|---|---|---|---|---|
| `tidy`, 30 s | 7d40c76; 0.2.0 | 2.81; 2.45 | **2.12; 2.47** | 2.48; 2.13 |
| `fleet`, 30 s | | **1.36; 1.42** | 1.33; 1.15 | 1.34; 1.10 |
| `tidy`, 10 minutes, the new version first | | 2.24; 2.14 | 3.25; 1.97 | 2.52; 2.44 |
| `tidy`, 5 minutes, order alternated | f8231c6; 0.2.0 | 2.06; 1.84 | 2.49; 2.13 | 2.68; 2.38 |
| `fleet`, 5 minutes, order alternated | | 1.20; 0.88 | 1.29; 0.98 | 1.51; 1.06 |

So the gain is about 13% on `tidy` and 35% on `fleet`, where the targets asked for a doubling. In two of six short pairs the new version was worse. The pair of 3.25 and 1.97 is the machine's variation, not a gain.
`fleet` gains only in long runs, presumably because the fleet's five minutes then overflowed the old window cache.

Of three 10-minute runs of `fleet`, two filled their machine's disk and left no summary, as did the runs of 0.2.0 that were to pair with them. The third gave 1.28. The 5-minute pairs replaced them.
The other rows of the page are of 7d40c76, the storage rows of f8231c6, the year rows of e97aeb3.

The published main number is of 256ea19, on the 32-vCPU machine and by the method that gave 0.2.0 its 2.6 and 1.2: 3.18, 3.16, 3.08 on `tidy` and 1.40, 1.46, 1.42 on `fleet`. 0.2.0 was not run beside it.
Each `fleet` data check ended in a failed request at the run's limit of 860 s; that the limit caused it is inferred from the time. 5 to 8 of 170,452 sensor-hour answers were empty on `fleet`, as in earlier runs, probably from the generator's outages.

**The fleet mean on `fleet` is worse there than 0.2.0's published p99:** 173 to 250 ms against 132 to 143, at a median of 15 ms. It was 61 to 137 ms in the 5-minute pairs, where 0.2.0 took 370 ms or more. The tail was not profiled.

**Wrong guess:** that the fan-out was most of the dashboards' cost on three nodes. Shard assignment decides everything on 48 machines, but on three a farm's 120 snapshots were a small part of its panel.

## The profile

20 s of all nodes on three machines, in the steady state of the runs above. Shares are cumulative and overlap.

| | `tidy`, about 390 ns per reading | `fleet`, about 750 |
|---|---|---|
| Serving queries | 39% | 52% |
| Of that: sending answers | 11% | 18% |
| printing latest values, without sending | 3% | 9% |
| confirming reads | 9% | 3% |
| finding latest values; one sensor's hour; the fleet mean | 2; 4; 4% | 10; 3; 3% |
| Answering peers, mostly their confirmations | 5% | 3% |
| Receiving and parsing writes | 8% | 6% |
| Replica layer: consensus, apply, frames | 9% | 8% |
| Flush; merges; WAL | 7; 5; 1% | 11; 4; 1% |
| Scheduler | 8% | 4% |
| System calls, across all rows | 29% | 30% |

The bottleneck is the farm panel: 250 answers a second of 1 MB on `tidy` and 3 MB on `fleet`. [dashboard-cost.md](dashboard-cost.md) has its floors and the attempts, and [roofline.md](roofline.md) those of the writes.

## Expected to gain most next

1. Fewer bytes per farm panel: only the values that changed, labels once per source, or compression. Finding, printing and sending them is over a third of `fleet`, and the tail on small machines. It needs another client behavior, so it would be reported apart.
2. Fewer wake-ups per request: carry read confirmations on the replication frames, and poll idle connections in batches. Confirmations and the scheduler are a fifth of `tidy`.
3. Encode on the leader only, or build rollups from a merge's decoded blocks. Flushes and merges are 12 to 15%, and rollups add about 5% in runs of hours.

## Other observations

- At 20,000 queries a second on three cores the generator ran out of file descriptors. Refusals are held back to pace the clients, which keeps their connections open. The run does not separate the server's loss from the generator's.
- Two of three machines could not start 24 nodes: a listening port was in use, probably as the source port of an early dial. On the third the generator was saturated. The published 0.57 is from [roofline.md](roofline.md).
- Two of the three `fleet` catch-up runs had 503s: 735 and 2 attempts. Whether they fell at the start on an empty cluster or at the pause was not recorded. No batch failed.
- The fleet's year on `history` was asked a few minutes after its load, so some rollups may not have been built.
