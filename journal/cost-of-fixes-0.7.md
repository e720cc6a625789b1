# What the fixes after 0.6.0 cost the main number

**Question.** An earlier set of fixes halved the main number unnoticed. Do these change it?

**Method.** `bench/run.sh` with `--profile fleet --dashboards 1000`, three nodes of four cores, on an otherwise idle 32-core virtual machine. Both commits ran in turn, and every run passed the data check.
The runs are short and have few merges, so they overstate the figure of 10 minutes, which is in the [last section](#the-release).

| Run | 2551e67a, M readings per CPU second | With the fixes | p99 of writes, ms |
|---|---|---|---|
| 40 s from an empty cluster; 0eac34a3 | 2.19, 2.24, 2.30 | 2.45, 2.39, 2.37 | 39 to 41 for both |
| 60 s after a preload of 5 minutes; 3a5ca56e | 2.39, 2.39, 2.46 | 2.45, 1.90, 2.46 | 39 to 40; 40 to 43 |

**Result.** No cost shows in the medians. The run with 1.90 was slower in every phase, its data check included (66 s against 43 to 47), which points to the host; that was not confirmed.

## After the speed changes

The same method with `--preload 6m --warm-up 10s --duration 5m`, so that merges run. Every run passed the data check. The host withheld CPU time from three of the six runs.

| In the order of the pairs | 2551e67a | 20eed6a0 |
|---|---|---|
| M readings per CPU second | 1.40, 1.92, 2.00 | 1.69, 2.03, 2.00 |
| Seconds that the virtual CPUs waited for the host | 2,811; 165; 82 | 856; 43; 623 |
| p99 of writes, ms | 188, 42, 43 | 102, 41, 120 |
| Queries refused | 5%, 0, 0 | 0, 0, 1.2% |

**The aim of 1.2 times is missed.** The medians differ by 4%, which is within the range of either version, and agrees with the 4 to 6% that the [profiles](packets-and-pins.md) predict.
The 8 to 22% of the runs of 40 s did not hold. [No other candidate](removable-work.md) reaches 1%. A run of 10 minutes was not made.

## After the fixes at the limits

Joint memberships, disk credits and link windows add work to every commit. These runs have 60 s after a preload of 5 minutes, and each passed the data check.

| In the order of the pairs | 2551e67a | 076fc9d6 |
|---|---|---|
| M readings per CPU second | 2.18, 2.30, 2.43 | 2.51, 2.33, 2.48 |
| p99 of writes, ms | 40, 41, 39 | 64, 41, 41 |

| Later, in the order of the pairs | 2551e67a | 28488025 |
|---|---|---|
| M readings per CPU second | 2.01, 2.43, 2.13 | 2.31, 2.59, 2.21 |
| Seconds that the virtual CPUs waited for the host | 359, 0, 143 | 41, 57, 69 |
| p99 of writes, ms | 43, 39, 46 | 40, 72, 44 |

No cost shows, and the ranges overlap, so no gain is shown either. Two of the six runs with the fixes had a p99 of 64 and 72 ms, and none of 2551e67a was over 46. That was not examined.

## The release

Each pair ran on a fresh machine, 2551e67a first, each with its own load generator. The main number has 10 minutes after a preload of 5. No run is omitted.

| Candidate | 5d66cce1 | e0e282a4 | 215f66bc | b25108f0 |
|---|---|---|---|---|
| Seconds that the virtual CPUs waited for the host: 2551e67a; candidate | 1,680; 1,959 | 118; 97 | 4.5; 1.8 | 9; 48 |
| Main number, millions | Lost | 2.09; 2.02 | 2.02; 2.24 | 2.19; 2.31 |
| Write p99, ms | Lost | 40.6; 41.5 | 40.7; 40.5 | 40.7; 40.6 |
| Refused queries | At least 257; at least 2,758 | 0 | 0 | 0 |
| Data check | Lost | Passed | Passed | Passed |
| 20 s at 10 M/s, millions per CPU second | 3.97; 4.27 | 7.01; 6.49 | 6.92; 6.79 | 6.53; 6.72, and 6.74; 6.99 |
| Catch-up, s | 4.2; 4.2 | 4.2; 3.2 | 4.2; 4.2 | |
| Server cores in that run | 2.00; 2.08 | 1.16; 1.28 | 1.20; 1.45 | |

**The fixes cost the main number nothing that shows, and the aim of 1.2 times is missed:** the median ratio is 1.05. The p99 of 64 and 72 ms did not recur.
The first pair's figures were lost to a filter of the output that kept the long error lines. Its candidate refused ten times as many queries, on a host that withheld a sixth more time; one pair cannot say which caused that.
The runs with a paused node used 4 to 21% more CPU time in all three pairs, which the runs of 20 s do not show. That was not profiled.
