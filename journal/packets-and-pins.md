# Whole packets, and panels without copies

This continues [cold-memory.md](cold-memory.md). The aim was 1.2 times the main number of 0.6.0, and 3 million readings per CPU second.
**Both aims are missed: the two changes here save 4 to 6% of the CPU time.** With the other changes of the same day, short runs gained 8 to 22%. No answer and no format changed.

## Method

Three nodes shared four vCPUs of a busy AMD EPYC virtual machine with BBR, and the generator had two more. Profiles are `perf record -e cpu-clock -g -C`, kernel included.
To compare programs, each node of one cluster ran its own. Equal nodes agree within about 5% per row.

## The budget

`fleet` with 1,000 dashboards, `--memory-limit 4GiB --preload 3m`, 50 s with five to six minutes of data and no merges, in ns per reading. Each column is one run.
The machine was busier during the second: its parser took a tenth longer. That run passed the data check. The floors are the earlier estimates.

| Component | e249df4a | 5e05183a | Floor |
|---|---|---|---|
| Body read, routing | 14 | 15 | 11 |
| Parse | 28 | 31 | 25 |
| Frames, consensus, read confirmations | 59 | 59 | 20 |
| WAL; apply | 5; 11 | 6; 10 | 5; 4 |
| Flush, with the caches that it advances | 47 | 45 | 19 |
| Sending farm panels | 90 | 77 | 50 |
| New pages for the text cache | 13 | 13 | |
| Latest values: printing | 25 | 24 | 25 |
| Latest values: the store | 38 | 33 | 12 |
| A sensor's hour | 26 | 28 | 10 |
| Fleet mean, years | 18 | 19 | 5 |
| HTTP, planning, admission, sending small answers | 59 | 61 | 18 |
| GC; heap growth | 6; 9 | 5; 7 | 2 |
| Scheduler, poller; the rest | 21; 6 | 23; 6 | 10 |
| **Total** | **474** | **460** | **228** |

A quarter of the fleet with 28 minutes of data shows what a longer run adds. A sensor's hour takes 540 to 670 µs there against 380, and merges took 54 ns per reading in 40 s that wrote 117 MiB for 92 flushed.

## A splice is one packet

`ss -ti` showed 42 KB per packet at a segment size of 65,483. The kernel moves 16 pages at a time from a pipe to a socket. That is 53 bytes more than a packet here, and more than one before segmentation on Ethernet too.
`MSG_MORE` holds the remainder only until the next acknowledgment, which sends it by itself. And the kernel checks the pacing before it decides to hold it, so each remainder arms BBR's timer, which leaves the virtual machine.

| Sending farm panels, samples per node | Before | After | KB per packet |
|---|---|---|---|
| `TCP_CORK` during each write | 2,654 | **3,695, 3,592** | 60 |
| **One `splice` per 60 KiB, without `MSG_MORE`** | 2,434 | 1,752 | 56 |

Those runs had a quarter of the fleet. In the two whole runs above, the row fell by 14% although the machine was slower, or by 23% relative to the parser. So the gain is 3 to 5% of the total.
The cork removed a third of the packets, and the remainders then armed the timer for every one.

| A bare sender, ns of CPU per byte, three alternating runs | Segment size | Before | After |
|---|---|---|---|
| BBR | 65,483 | 0.19, 0.18, 0.25 | **0.22**, 0.12, 0.16 |
| | 8,960 | 0.43, 0.44, 0.43 | 0.18, 0.17, 0.26 |
| | 1,460 | 0.42, 0.43, 0.43 | 0.24, 0.18, 0.20 |
| CUBIC | 65,483 | 0.11, 0.07, 0.11 | 0.07, 0.07, **0.12** |
| | 8,960 | 0.10, 0.11, 0.11 | **0.11**, 0.09, **0.12** |
| | 1,460 | 0.11, 0.09, 0.13 | 0.11, **0.10, 0.15** |

All of it ran on loopback, with `TCP_MAXSEG`. **Without pacing there is no gain,** and perhaps a small loss from the further system calls.

**Wrong guess,** of three earlier entries: that sending was at its floor. They had varied the size of a write, but never counted its packets.

## Pinned entries

A panel copied each source's readings from its entry to the reader's row and again to the batch, and then hashed them, also if their text was cached.
The batch now refers to the entry's arrays. It increments a count in them, and an update that finds a positive count copies them first. Each state of an entry has an ID, which replaces the hashes, so a cached text loads no reading.

| Samples in 29 s of the whole job, of about 18,500 per node | Two old nodes | The new one |
|---|---|---|
| The store | 1,419, 1,468 | 1,280 |
| Printing and fingerprints | 876, 1,022 | 920 |
| The rest of those queries | 981, 980 | 920 |

That is 1.3% of the total. It includes one lookup per block of entries instead of one per source, and a quarter of the clock reads, which were not timed by themselves.
The price: a visitor must not modify latest readings, and while a stalled client holds a pin, the next update of that source allocates.
Only a selection of all fields of a source is pinned ([why](bugs/pins-of-few-fields-exceed-memory-limit.md)).

| Not built | Why |
|---|---|
| Caching a shard's whole batch by log positions | An estimated 1% more, but ranges, floors and kept series would each need a rule of validity |
| Applying rows directly to a cached batch | Turbine panels would then apply the same rows to their entries again |

## Tried, and not kept

| Idea | Result |
|---|---|
| A `vmsplice` for each `splice`, to space the packets; steps of up to 65,000 bytes | 4,747 and 4,502; 4,725 and 4,201; against 4,973 and 4,298 |
| Profile-guided optimization, once more | A node's total without heap growth: 10,038 against 10,578 and 9,749. Its first build takes over 200 CPU seconds |
| The fleet mean reads a shard's new rows in the order of their memory, not by source | Finding and reading them took 2.2% of a cluster without panels instead of 2.7%. That is 0.2% of the main job, for a second loop |
| No column cache for single series | A sensor's hour in the store: 1,340 and 1,043 against 1,496, 1,409, 1,119 and 1,143. It is 0.4% of the total, and a panel that repeats would lose more |

## On a machine of its own

`--preload 2m --warm-up 10s --duration 40s`, four cores per node, alternately, without merges or the data check. d141b825 has the day's changes to the write path too.

| | e249df4a | d141b825 |
|---|---|---|
| Million readings per server CPU second | 2.13, 2.36, 2.43 | 2.31, 2.87, 2.73 |
| Write p99, ms | 40.5, 39.6, 39.4 | 39.3, 38.1, 38.1 |
| A farm's p99, ms | 27.6, 25.6, 25.5 | 25.6, 22.7, 23.3 |

The pairs gained 8, 22 and 12%, which is more than the profiles explain. The host took CPU time from the first pair.

## What stands in the way

- Sending farm panels is still 17%. About 3% of the total is BBR's timer, and 2.5% the pipe's work per 4 KiB page. Choosing CUBIC for loopback connections would remove the timer, but would mostly help the benchmark.
- Zeroing and unmapping the text cache's pages is 2.7%. [No page can be reused](answer-reuse.md#design), because a receiver may still refer to it.
- Frames, read confirmations and the scheduler are 18%, and fall only with more latency.
- Applying rows to latest entries is 3.5%. A row does not show its fields without a walk.
- HTTP and planning are 10% of cold code. Beside the system calls, no function there has 0.2%.
