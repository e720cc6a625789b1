# Measuring the steady state, and checking the dashboards

## The problem

The main number's 10 minutes write no rollup and reach no dense merge, and a sensor's "hour" holds at most 19 minutes. A shard's merge cycle is about 390 million readings, or 3.3 hours.
The whole fleet needs 400 GB and most of a day to show two cycles. `bench` also discarded the dashboards' answers, so a faster panel could be wrong without a failed check.

## Options for the steady state

| Option | Verdict |
|---|---|
| Smaller merge thresholds | Rejected: a merge's cost per reading depends on its size |
| `--turbines 1500`, 20 times as fast | Rejected: the generator caps a farm at an eighth of the fleet, which halves the farm panel |
| `--partitions 20` | Rejected: one partition's 15 farms have an arbitrary mean size |
| `--speedup 20`: of 2,000 random sets of whole farms, the one nearest to the fleet in rate, turbines and panel size | Chosen |

I expected the subset to cost as much as the fleet, plus the omitted work. It costs less: 426 ns with that work (one run of 3 minutes, on shared cores and tmpfs), against 495 for the whole fleet without it.
Six shards make fewer log entries and frames than 120, and 99,000 series stay in the CPU caches. Its efficiency is therefore an upper bound.
What carries over is the difference from a young run of the same subset, `PRELOAD=6m` with `--duration 20s`.

That run's profile, in ns per reading over three replicas: flushes 26, merges 36, rollups 34, the sensor-hour panel 46 (27 in the store, 11 printing), the fleet mean 11.

## Checking answers

Each gateway's ledger is copied from its oldest unfinished batch on, before the request. Its length is noted after the answer. The batches in between count as of unknown outcome,
so the final check's oracle applies unchanged. Answers are compared after the load, so that the generator's CPU time is not taken from it. A reservoir per query kind bounds the memory.

A mean is a weak witness: on three turbines, an answer that lacked the last 5 s was within the range that two concurrent batches allow, and one that lacked 30 s was not.
