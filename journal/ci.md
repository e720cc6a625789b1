# Scheduling the tests and CI

**Problem.** `.ci/run` took 1,185 to 1,812 s on 32 cores, and failed at times on a host that stole 40 to 64% of the CPU time.
`test/system` ran four clusters at a time in one process, beside Spin, Chromium and the overload tests. Other suites ran serially at 0.2 cores. The race tests and the fleet's pause started after all of that.

## Design

[docs/testing.md](../docs/testing.md) describes the result. These were the choices:

| Question | Options | Chosen, and why |
|---|---|---|
| Where the scheduler runs | In `harness.Start`; in a `TestMain` of each package; as `go test -exec` | `-exec`. The first leaves the recorders of several clusters in one process, and cannot order tests. The second needs a file in each new package. Neither keeps Spin and the package tests away |
| How processes share a queue | A server; a state file; byte-range locks | Locks. The kernel releases them when a process dies |
| Size of a test | Declared in the test; derived from a recorded run | Recorded. About 330 jobs need no annotation, and a new test gets 4 cores |
| Smallest unit | One core; a share of 4 cores; a share of 2 | A share of 2. On one core a server changes its limits, and a test of placement by cores is skipped. Groups of 4 would round 6 cores up to 8 |
| Order | By duration; by duration times cores | The product, so that long scenarios do not hold groups that a large job waits for |
| Smaller jobs pass a large one that does not fit yet | Yes; no | No. In a simulation of the recorded costs, six runs took 709 to 785 s without, and 722 to 791 s with it. Perfect packing would take 677 s |

A test is not divided into its subtests, since `-test.list` does not name them.

**Wrong guess:** that 4 cores suffice for any test with load. The five-node seed of `TestRandomFaults` uses 4.2 on average, and a rolling upgrade 2.4.
The 251 tests without load took 1,765 s and 559 CPU seconds in all, and passed with four of them on each pair of cores.

**Not tried:** running the mutants and Spin with `SCHED_IDLE` on the reserved cores, of which about half are idle. It could save about 100 s, but they would compete for caches, the disk and the host's CPU time.

## Mutants

One mutant of `consensus`, with 40 seeds; one run each on a busy machine:

| Build | CPU seconds |
|---|---|
| Default | 27.5 |
| `GOGC=400` | 24.2 |
| Also `-dwarf=false` | 21.8 |
| Also `-l` | 17.1 |

The scripted tests of the mutants pass with these flags on the unchanged source.

## Intermittent failures

| Failure | Cause | Change |
|---|---|---|
| `TestLeaderCrashesAtEachSegmentStep` timed out | The failpoint counted from the start of the process. The replay and the catch-up reached it before the node led, at every restart | It counts once the test has seen the node lead. The crash is still at the second time |
| `TestIrregularLinesAtTheSeriesLimit` timed out | The limit needs about 1,300 writes, each followed by a query. Beside other work the gateways made 10 a second instead of 80, and all had to fit into one timeout | The wait ends after 4,000 writes, and the timeout applies to every 200. The required counts are the same |
| A backup in `TestUpgradeFromPreviousRelease` was killed after 90 s | See below | The command syncs its files concurrently. The test's limit is the same |
| 503 after more than 5 s | See below | Own cores and an own process for each test |

**The backup.** The first guess, a lack of CPU time, was wrong: on two cores beside two busy loops, the backups took 6 and 7 s.
With 100 ms added to each `fsync` and `fdatasync` by `strace`, they took 28 and 23 s, and the test passed. The failed run's first backup had taken 29 s.
A shard's flush waits for about 8 syncs, and the command for one per file and two more. With 60 shards, four at a time, that is about 250 in sequence.
So syncs of 0.35 s exceed 90 s, and the next attempt flushed every shard again. The failed run did not record its sync times, so this explains it but is no proof.
The first change let an attempt run for up to 180 s. That weakened a fault test and left the cause, so it was reverted.
The command's syncs now [overlap](backup-restore.md#slow-syncs). The flushes, about half of the 250, remain, so a disk that is about twice as slow would still exceed 90 s.

**The late 503s.** Two causes were fixed before: [the token check](bugs/token-check-extends-write-timeout.md) and [the recorder's compression](bugs/history-counted-its-own-compression.md).
The remaining ones appeared with four or five clusters on two cores, or with four recorders in one process. They did not reproduce with one cluster per process:
a rolling upgrade on two cores beside two busy loops had no write handler over 4 s, and six nodes on two cores had no answer after 5 s. No further cause was found in the server.

## Two cores

The five-node seed failed on two cores that it had to itself, after 552 s: running nodes counted as down, since their status reports took over 1 s. Its history had no violation.
[That limit](bugs/aborted-dials-starve-exchanges.md#open) is open, so the seed is skipped below 4 cores unless it is requested.

On two cores, seed 1 passed in 607 s and the churn seed in 262 s. The whole command was not run there.

## First whole run

One run on 32 cores that other work also used, at load averages of 75 to 197, with the tools installed and the dependencies compiled. It passed in 1,167 s, of which the builds took 174.
A simulation of the last stage gives 930 to 1,050 s with the costs of this run, and 730 to 790 s with earlier ones, which had less contention and estimates for the largest jobs.

| Step | CPU seconds |
|---|---|
| `run_tests` | 8,846, of which `TestRandomFaults` 2,977, the upgrades 1,947 and Spin 719 |
| `run_race_tests`; `run_race_cluster_tests` | 3,456; 268 |
| `run_mutants` | 1,136 |
| `run_purego_tests`; `run_arm64_tests`; `run_fleet_pause` | 320; 275; 269 |
| `build_packages`; `build_previous_releases`; `compile_tests`; `build_servers`; `build_race` | 645; 354; 256; 219; 105 |
| `run_lint`; `run_vet` | 318; 34 |

The fleet's pause got its cores before `go test` had linked the tests, and the largest test then waited for two minutes. It now enters the queue later, and the previous releases are built at once.

## On a quiet machine

With 6 cores the race tests were the longest job, at 918 s of a run of 1,060 s beside other work. With 8 cores and recorded costs, a run on a quiet machine took about 625 s, with a warm build cache and 2% of steal time.

## Intermittent failures before 0.6.0

A run failed in a step whose output was too far from the end of the log to be kept, so `.ci/run` now repeats the end of each failed step.
Whole runs find about one such failure in 20 minutes. Many copies of one test at once, on shared cores, found the others within minutes, because most cluster tests wait.

| Failure | Rate | Cause | Fix |
|---|---|---|---|
| A golden directory's first request got 503 after `/ready` had answered 200. Probably that lost failure | 1 of 19 runs with the race detector | Product: the node was ready before its routes were active | `/ready` is one of those routes |
| `tiering run` said that tiering is off | Once | Product: it read the cached map of another node than `tiering set` | It refuses only after a linearizable read |
| Retention freed nothing on a full disk | 5 of 8 with a slower poll of the free space | Product: final rollups needed a margin that batches may use up | They need none |
| A temporary directory was not empty at its removal | Once | Harness: nodes still wrote objects to it | Nodes end first |
| `TestTieringToBucket` counted reads of objects | 3 of 30; none of 64 after | Test: it expected one peer's number of rollup files, and no scrub or collection by a leader | It waits for each shard's rollups, allows less than one chunk, and repeats queries that nothing can cache |

A model that reviewed the last change found that a read refused by the node's own circuit breaker could escape. The test now counts those too. A download of less than 32 KiB can still pass.

After these fixes, 5,668 runs of the cluster tests that take under 250 CPU seconds had two failures. Both were a SIGHUP to a paused node, at the moment when the shell that had started the runs exited.
A whole run then passed in 934 s with 6% steal time, which misses 15 minutes by 34 s. `costs.txt` was not refreshed, since that would take cores from the newer tests.

The next whole run failed in seed 4 of the churn variant, on two answers that are intended. The workload's first change of the retention met one of the fault schedule, and got 409; it is now repeated, and the manual states that answer.
The selector thus came 10 s late, and the retry of a kept batch got 400, as [it may](../docs/reference/retention.md#kept-series) for lines that were deleted before the selector. That cause was inferred from the logs, not reduced.
The workload no longer retries a batch below the floor if one of its turbines had a deletion between it and the selector. A first form dropped all batches from before the selector, which a reviewing model found less strict than needed.
