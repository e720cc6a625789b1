# Cold code and cold stores in the main job

This continues [read-path-remainder.md](read-path-remainder.md), and [packets-and-pins.md](packets-and-pins.md) continues it. The aim was 3 million readings per CPU second on `fleet` with 1,000 dashboards, from 2.57.
**That aim is missed: five changes save about 4% of the CPU time, where 14% were needed.** No answer and no format changed.

## Method

Three nodes with `GOMAXPROCS=4` and `--memory-limit 2GiB` shared four vCPUs of a busy AMD EPYC virtual machine with BBR, and the generator had two more. That was too few for the whole job, so **every figure is of half of it:**
`--turbines 15000 --dashboards 500` on 60 shards. Frames, ticks and polls do not halve, so a reading costs more than in the whole job, which was not run again.
Profiles are `perf record -e cpu-clock -g -C`, kernel included; the machine has no cycle counter. To compare programs, each node of one cluster ran its own. The first node takes about 6% more than the third, so totals are compared only with the programs rotated.

## The budget before

Two nodes with f94a75f2, for 90 s after 9 minutes of preload, scaled to the cluster's 526 ns per reading. That period merged 101 MiB for 465 flushed, so a longer run spends more on merges. The floors are the earlier estimates for the whole job.

| Component | ns | Kernel in it | Floor |
|---|---|---|---|
| Body read | 9 | 7 | 5 |
| Parse | 27 | 0 | 25 |
| Route, name checksums | 7 | 0 | 6 |
| Frames, consensus, read confirmations, ticks | 76 | 33 | 20 |
| WAL | 10 | 5 | 5 |
| Apply | 10 | 0 | 4 |
| Flush | 44 | 4 | 19 |
| Merges, scrub | 14 | 2 | 12 |
| Sending answers; new pages for the text cache | 84; 12 | 77; 11 | 50 |
| Latest values: printing | 36 | 0 | 25 |
| Latest values: the store | 49 | 1 | 12 |
| A sensor's hour | 28 | 4 | 10 |
| Fleet mean, years | 21 | 1 | 5 |
| HTTP, planning, admission | 51 | 4 | 18 |
| GC; heap growth | 5; 4 | 0; 3 | 2 |
| Scheduler, poller; the rest | 34; 6 | 15; 1 | 10 |
| **Total** | **526** | **170** | **228** |

## Kept

Samples per node, of about 20,000 in 20 s. A range spans the nine old or nine new nodes of six clusters, unless stated.

| Change | Before | After | Gain in the total |
|---|---|---|---|
| The kernels that print numbers prefetch the text's destination. Printing: | 1,069 to 1,217 | 762 to 890 | 1.5% |
| [The executable is mapped with huge pages](huge-pages.md#the-executable). Two clusters; a query's user time outside its worker, over that of the hot loops: | 0.62 to 0.65 | 0.54 to 0.55 | An estimated 1.5 to 2.5%, with the replicas' code |
| The heap profile samples per 8 MiB, not per 512 KiB | 66 to 89 | 3 to 13 | 0.35% |
| `Summary.Add` skips the general merge for a value between the extremes. `BenchmarkAdd`, ns per reading, three runs: | 28 to 40 | 12 to 17 | About 0.3% |
| `Row.Find` stops after its field unless a later byte could be a jump back | 165 to 237 | 147 to 194 | 0.15% |

The text cache had moved the join's stores from a hot buffer to new pages, so the [earlier verdict](panel-cost.md#sending-is-at-its-floor) that the join is bound by instructions no longer held: it took 616 samples, and 219 into a hot buffer.
Prefetching within the join reached only 515, and copying from the hot buffer cost the whole difference. One core writes about 16 GB/s, so the misses have to overlap with the arithmetic before the join.

Together, corrected for the nodes' positions, the new program took 0, 6, 2, 7, 5 and 3% less than the old one in the same cluster. It also had the other changes up to a718b253.
Whole clusters, alternating, for 30 s after a minute of preload, gave 2.17, 2.22 and 2.04 million before, and 2.37, 2.24 and 2.30 after. The last run had the data check, and passed it.

## Tried, and not kept

| Idea | Result |
|---|---|
| Prefetching a latest entry one source ahead instead of 16 at once, the batch's next lines, and chains of 128 rows instead of 16 | The copies and the rows took 900 samples less of 95,000, but the store's total was 6,732 against 6,776 and 6,768. The wait moved to the next load |
| `PREFETCHW` for those entries | None |
| Applying rows with a branch for jumps and the timestamp test before the payload, on 30,000 recorded rows | 3 to 7% of that loop, which is 3% of the total. With a branch for 8-byte payloads 12%, but mixed float64 values would mispredict it |
| The same from the newest row back. 72% of the rows are wholly superseded | 7 to 17% of the loop. A row still has to be walked tag by tag to learn its fields |
| Huge pages for the first 8 MiB of the heap too | Within the noise in three clusters |

**Wrong guess,** again: that the host disables speculative store bypass. A loop whose store address depends on six loads took 2.8 ns against 2.1, and would have taken 11.

## What stands in the way of 3 million

If the gain carries over, the whole job costs about 375 ns, and needs 333.

- The kernel has a third of the time. Half of that sends answers and zeroes their pages. Arming BBR's pacing timer is about 2% of the total, and waking the receivers of sockets 3%.
- Frames and the scheduler are a fifth of the half job. They fall only with longer batches or fewer read confirmations, which cost latency.
- Flushes and merges are 11%, and [each replica encodes](segment-shipping.md) on purpose.
- The rest is flat. After the parser (4.1%), copies (3.6%) and applying rows to latest entries (3.3%), no function in user space has more than 1.6%. Allocation is 3.5%, from many callers of which the largest has 0.5.

Applying rows could be halved if each row's set of fields were known without a walk, which is worth about 1.5%. No local change that was found is larger. Fewer bytes per answer remain the way: [the compact format](latest-panels.md) saves about 65 ns.
