# Measuring release 0.6.0

[docs/performance.md](../docs/performance.md) has the method and the targets. This has the single runs.

Four 32-vCPU AMD EPYC virtual machines ran nothing else, but their hosts had other tenants. Efficiency is in readings per server CPU second, and latencies are p99 in ms. No run is omitted.

## Ten minutes of `fleet` with 1,000 dashboards

In the order of the runs. The last pair had a second machine. Each check covered 4.3 to 4.6 billion readings and found no mismatch. Steal time includes the preload and the check.

| Commit | Efficiency | Steal, % | Write p99; worst | Turbine; farm; hour; mean | Peak MiB | Merges; MiB | Flushed MiB | Segments | Stored MiB, with WAL |
|---|---|---|---|---|---|---|---|---|---|
| 9e1f934 | 1,043,419 | 3.4 | 52.5; 222 | 23.2; 72.1; 23.9; 78.8 | 2,721 | 265; 4,400 | 7,031 | 3,363 to 4,874 | 16,115 |
| f94a75f2 | 2,189,369 | 0.1 | 39.6; 106 | 13.9; 25.9; 14.4; 46.5 | 2,623 | 266; 3,860 | 5,913 | 3,373 to 4,699 | 14,138 |
| 9e1f934 | 1,060,093 | 24.8 | 160.9; 752 | 683; 854; 685; 1,063 | 2,912 | 251; 4,334 | 7,050 | 3,419 to 4,889 | |
| f94a75f2 | 1,716,622 | 30.0 | 66.6; 246 | 30.4; 56.8; 31.0; 78.8 | 2,663 | 264; 4,266 | 5,890 | 3,678 to 4,580 | 14,587 |
| 9e1f934 | 1,084,116 | 18.5 | 51.1; 237 | 21.3; 65.1; 22.3; 69.8 | 2,787 | 285; 5,478 | 7,035 | 3,903 to 4,563 | 16,918 |
| 55b18b5d | 1,894,913 | 9.7 | 54.2; 165 | 19.2; 37.2; 19.5; 54.3 | 2,612 | 268; 4,071 | 5,899 | 3,327 to 4,470 | 14,126 |

- The third run refused 1,748 queries with 503.
- The new version's efficiency falls with steal time, and the old one's did not. Why is not known. Only one pair was quiet, so 2.1 times is one observation.
- The merge backlog is stable, but the segment count still grows by a quarter to two fifths, so this is not the steady state.

## Fifty seconds, the release against f94a75f2

| Commit | Efficiency | Steal, % | Write p99 | Farm panel p99 |
|---|---|---|---|---|
| f94a75f2 | 2,306,873; 2,406,950; 1,900,646 | 0.1; 0.1; 14.4 | 39.3; 40.7; 48.4 | 25.1; 25.5; 37.6 |
| 26ba15b8 | 2,427,123; 2,381,250; 2,637,295 | 0.1; 0.1; 7.5 | 39.6; 40.2; 38.6 | 24.8; 25.2; 23.6 |

The two quiet pairs give 1.05 and 0.99 times, which neither shows nor excludes the 4% that the profiles predicted.

## Short runs

| Workload | Commit | Warm-up; duration, s | Efficiency | Write p99 |
|---|---|---|---|---|
| `tidy`, 1,000 dashboards | 9e1f934 | 10; 25 | 4,522,280; 4,589,285; 4,327,895 | 33.7; 32.0; 33.2 |
| | 55b18b5d | | 4,509,447; 4,828,189; 4,030,008 | 33.9; 33.0; 33.2 |
| `narrow`, 200 dashboards | 9e1f934 | 10; 20 | 484,783; 466,595; 381,402 | 40.8; 40.8; 42.3 |
| | 55b18b5d | | 768,251; 705,634; 627,720 | 36.6; 38.4; 39.1 |
| `reconnect` | 55b18b5d | 8; 15 | 5,980,540; 6,543,526; 6,367,311 | 45.8; 47.3; 51.0 |
| `vibration` | 55b18b5d | 6; 16 | 7,900,217; 7,462,745; 6,758,297 | 12.0; 10.8; 12.1 |
| `fleet` at 10 M/s | 55b18b5d | 5; 15 | 6,313,963; 7,295,855; 6,280,649 | 42.8; 41.2; 42.8 |
| Small batches | 55b18b5d | 8; 15 | 4,360,724; 4,435,833; 4,158,803 | 34.3; 33.4; 34.4 |
| Two sequential clients | 55b18b5d | 2; 4 | 538,046; 535,761; 428,655 | 22.9; 19.6; 27.1 |
| Compact answers | 8fafd9ce | 10; 20 | 2,904,988; 2,565,300; 2,587,742 | 37.8; 39.7; 41.0 |
| The Go client | 26ba15b8 | 8; 15 | 13,780,471 | 37.7 |
| `fleet`, 1,000 dashboards, 11% steal | bb8786f | 10; 20 | 386,219 | 132 |
| A third of that | bb8786f | 10; 20 | 435,747; 445,535; 439,647 | 13.9; 13.1; 13.1 |
| | 8fafd9ce | | 1,864,921; 1,974,521; 1,996,704 | 39.3; 36.6; 37.5 |

`tidy` gained nothing, and a node's peak memory there rose from about 740 to 940 to 990 MiB. The full load on bb8786f had 9,075 refused write attempts and 13 refused queries.

## Figures of earlier versions

`git show f94a75f2:docs/performance.md` prints the figures of 0.4.0 and earlier, to which older entries of this journal refer. They include further failures, overload, year-long queries and peers, which were not timed again.

![Lag over time of a follower with a capped network or disk, with 0.2.0](../docs/images/catch-up.svg)
