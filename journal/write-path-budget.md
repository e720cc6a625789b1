# The cost of a write from the socket to the memtable

## Problem

The main number needs 333 ns per `fleet` reading. The aim was to take each step of a write to 1.5 times an estimated floor, and to save 50 ns. **About 20 were saved.**

## Method

Three nodes with `GOMAXPROCS=4` and the generator shared five vCPUs of a busy AMD EPYC machine, whose speed changed by up to 25% between runs. So most comparisons ran two clusters at once.
Profiles are `perf record -e cpu-clock -g -C CPUS`. With `-p` instead, `perf` reprograms its timer at each context switch, and the scheduler's share doubled.
Every figure is nanoseconds per reading over all nodes, without the first touch of the heap.

## `fleet` with 1,000 dashboards

Seconds 50 to 70 of an empty cluster at 4.1 M/s, one run each. Queries took about 190 more, and flushes 28.

| Step | 744f465 | With [schema checksums](name-checksum-cost.md) | Floor | What is left |
|---|---|---|---|---|
| Body read | 4.5 | 4.5 | 5 | |
| Parse | 23 | 24 | 25 | |
| Route | 5.7 | 5.7 | 4 | 1.2 for learning new series |
| Name checksums | 18 | 0.7 | 2 | |
| Frames and consensus | 37 | 38 | 20 | See below |
| WAL | 6.7 | 7.2 | 5 | 5.5 in the kernel |
| Apply | 9.4 | 9.6 | 4 | 2.3 for new series, and 2.5 for the [structure check](malformed-rows.md), which is also the first touch of the entry |
| Ticks | 4.4 | 2.7 | | Cache misses in 120 groups, 40 times a second |
| Scheduler and poller | 16 | 17 | 10 | 9.5 in the kernel |
| GC | 3.0 | 2.6 | 2 | |

Side by side at half the load, the totals fell from 514, 547 and 528 to 488, 512 and 498. The checksums were 20 to 21 of that.

**The floor of frames was too low.** Their system calls alone take 13, and about two thirds of the 2,900 frames a second (counted on `tidy`) confirm reads. Copies and CRCs take 4.5, and the entries' memory 1.7.
The other 19 are spread over some hundred functions, none above 0.7, mostly the first touch of a group's state.

## Tried

| Change | Result |
|---|---|
| The reads of one poll share a frame: a goroutine at the end of the run queue sends it | 2,860 frames a second became 2,390, but `tidy` took 248 and 248 against 244 and 244. Not kept |
| Profile-guided optimization, side by side | 1.01, 1.03 and 1.00 times the CPU time, for 210 CPU seconds per clean build. In turn, the same two builds gave 0.93, 0.96 and 1.24. Not adopted |
| After a hashed name, comparing three names instead of one | No change on `fleet`. Not kept |
| The controller reads one replica's status instead of all | Kept. It was 0.7 in the profile, and was not timed again |

**Wrong guess:** that the parser's loads wait for the address of its last store, as under a hypervisor that disables speculative store bypass. A loop with and without such a store took the same time.

## `narrow`

1 M/s in requests of 335 lines with 200 dashboards, in turn. The last column includes changes to queries and flushes.

| | 0.5.0 | 744f465 | After |
|---|---|---|---|
| Total | 2,748, 2,303, 2,105 | 2,168, 1,714, 2,030 | 1,663, 1,523, 1,584 |
| Frames and consensus, of which [S2](transport.md#small-rows) was about 200 | 508, 419, 374 | 472, 373, 439 | 239, 204, 219 |
| Name checksums | 86, 78, 77 | 82, 68, 78 | 13, 14, 13 |

That is 1.3 to 1.65 times 0.5.0, and **misses the target of 2.2.** Queries now take 450, flushes 250, HTTP 135, parsing 115, apply 100, gunzip 80 and routing 55.
Most of apply, frames, flushes and latest values follow the number of rows, so the rest needs a turbine's one-field sources in one row.
Skipping the tables of an empty final gzip block removes 6 in the profile.

## Other protocols

| `tidy` without queries, one run each | M readings per CPU second | Largest steps |
|---|---|---|
| The Go client at 10 M/s | 15.2 | Frames 17, flushes 13, name checksums 5 |
| Remote write at 1 M/s, 2,000 samples per request, ordered by sensor | 2.4 | Parsing 106, frames 74, joining and splitting 42, Snappy 28 |

`CompactFloat` was 17 of that parsing. Without branches in its removal of zeros, its benchmark takes 15 ns instead of 29 to 34. The Go client calls it too.

**Not built:** appending a sample to its source's open row. An exporter lists its series by name, so consecutive samples have different sources, and a refusal must still name single series ([joined-rows.md](joined-rows.md)). It could save at most the 42.
A short cut for one-value rows in the joiner changed nothing in `BenchmarkWriteRemote` (1.05, 0.98 and 1.07 times), and was not kept.

Two sequential clients on an idle cluster have a median of 1.2 ms, and a p99 of 6.4.
