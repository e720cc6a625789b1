# Pushing PromQL down to shards and rollups

## Problem

A year of one 2 Hz sensor is 63 million readings, and Prometheus's engine wants every one in memory. The answer must still equal the engine's on raw readings.

## Options

Only the last was built; the others were rejected by reading the code.

| Option | Why not |
|---|---|
| Serve rollups through the engine's hints | The engine applies the function again: `count_over_time` would count buckets |
| The native aggregate with an offset of 1 ms | Every bucket straddles a window's edge, so each step decodes readings. Windows that overlap, and the mean of means in `avg(avg_over_time(...))`, do not fit it |
| A shard operation for sliding windows, and a rewrite of the expression | Chosen |

The rewrite attaches the shards' results to the selector and turns the call into `last_over_time(selector[1ms])`, which picks the sample at each step
and cannot look back. Offsets, `@` and name removal stay the engine's work. A pushed-down aggregation becomes `max` over one series per group.

## The edge reading

A window is `(t - range, t]` and a rollup is `[t, t + step)`. SCADA readings lie exactly on the edge, so this is the normal case.
A rollup has its first reading, so that reading is moved to the previous window and subtracted from the rest. The subtraction is refused, and the bucket read again at finer
levels, if the reading is the extreme that the function needs, or if it would amplify rounding by more than 1,024.

For one 2 Hz sensor by day this gives 5.1 ms, against 100 ms for the same query with a start that is off the rollups' grid and so reads each edge.

Rounding timestamps up would have made the edge exact even for several readings in one millisecond. It was rejected, because a query at a reading's own
millisecond would then not see it. The price is a documented exception: a rollup cannot tell whether its second reading shares the first one's millisecond.

Windows slide over panes with a two-stack queue, so `[30d]` at a step of one hour costs a constant number of merges per step. A scan seeks to the next window once
1,024 readings in a row were outside all windows; a plain selector over a 2 Hz year by day takes 74 ms.

Prometheus sums with Kahan compensation and rollups do not. Where readings above 1e12 cancel, or a sum may overflow, the window is summed again from readings,
and an aggregation is left to the engine.

## Tests

The random differential test passed at its first run, which was suspicious. Of 8 faults planted in the push-down it missed 3, all in the refusal to subtract:
random data rarely puts an outlier on an edge. A directed test now catches those 3. A test at the ends of the timestamp range showed that the engine's
evaluation time overflows after 2262 and silently gives an empty answer; such times are now refused.

## Against VictoriaMetrics

Version 1.151, one node with 12 threads and no result cache, against three nodes with 4 threads each and linearizable reads. Both hold `history` for 1,000 turbines
(473 million readings, one sensor at 2 Hz), then about an hour of `tidy` for 100 turbines and 6 minutes for 1,000. No ingest ran. Requests alternated between the two from one client.
The 32-core machine was shared, with a load average of 29 to 44. Times are milliseconds: median (least to greatest).

| Query | Requests | sensorlog | VictoriaMetrics | Ratio |
|---|---|---|---|---|
| Latest values of a turbine | 301 | 2.0 (1.2 to 6.6) | 2.9 (1.6 to 36) | 1.5 |
| Latest values of a farm | 21 | 19 (13 to 25) | 74 (58 to 83) | 4.0 |
| One sensor, last hour | 301 | 2.7 (1.8 to 10) | 2.8 (1.6 to 6.0) | 1.05 |
| Fleet mean, 5 minutes | 41 | 5.7 (4.0 to 9.2) | 11 (6.9 to 18) | 1.9 |
| 2 Hz sensor, a year by day | 3 | 5.1 (4.4 to 5.9) | 3,098 (2,559 to 4,050) | 604 |
| Turbine, a year by day | 31 | 19 (14 to 21) | 20 (18 to 78) | 1.07 |
| The same as 67 selectors joined by `or` | 5 | 32 (25 to 34) | 17 (15 to 20) | 0.53 |
| Fleet mean, a year by day | 3 | 35 (30 to 37) | 2,984 (2,325 to 4,683) | 86 |

VictoriaMetrics keeps retransmitted readings, so its hour has 7,785 points against 6,953, and its means differ in the fourth digit.

During ingest of 270,000 readings/s (`bench/run.sh`, `tidy`, 2,000 turbines, 100 dashboards, two alternating runs of 15 s, so the "hour" holds under 30 s), p99 in milliseconds:

| Query | sensorlog | VictoriaMetrics |
|---|---|---|
| Latest values of a turbine | 8.6, 7.2 | 10.6, 14.8 |
| Latest values of a farm | 50, 40 | 73, 89 |
| One sensor, last hour | 7.9, 6.2 | 9.5, 8.3 |
| Fleet mean, 5 minutes | 14, 12 | 24, 25 |

## Changes after the first measurement

Each pair is one run before and one after, on the same noisy machine.

| Change | Evidence | Result |
|---|---|---|
| Sort runs of one source by key, not all series by labels | 26% of the CPU profile | Farm: 20.7 to 16.3 ms |
| Skip the engine for a bare range selector; reuse the leading digits of timestamps | 16% and part of 19% | Hour: 3.6 to 2.8 ms, both together |
| Add an edge reading to a sum without a full merge | 12% | Turbine-year: 21.2 to 19.5 ms, within the noise |
| Balance chains of `or` | The engine copies all samples at every level | 109 to 52 ms |

The first fleet mean took 60 ms, 93% of it in reading memtable rows. It fell to 5.5 ms after the store's own changes and a restart, not through this work.

The benchmark's turbine-year query was the chain of `or`. It is now one selector under `label_replace`, which both servers accept; the table has both forms.

## What was left

The goal of 2 times is missed for four kinds. The small queries are bound by round trips: the query `1` takes 0.4 ms on both servers, a turbine's latest values take 0.9 ms
as a follower read, 1.1 ms on the leader and 1.7 ms through another node. A turbine's year is one shard and so one goroutine, 62% of it in summarizing;
splitting a source's fields among workers is the next step.

[long-queries.md](long-queries.md) continues from here.
