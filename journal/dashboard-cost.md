# What 1,000 dashboards cost

This continues [live-queries.md](live-queries.md), and [panel-cost.md](panel-cost.md) continues it. The main number's targets allow 0.82 cores in all on `tidy` and 1.65 on `fleet`. Dashboards alone took about 0.75 and 1.6.
They now take about 0.7 and 1.3, so **the target is missed, and most of the rest is the kernel.**

"Quiet" is an idle 32-core virtual machine. "Shared" is 9 to 12 reserved cores of one whose load average was 10 to 170, where repeats differed by 20%; figures from there are single runs unless several are given.

## The roofline on this machine

A turbine's panel alone, 1,000 per second, raised three nodes from 0.16 to 0.51 cores: **350 µs for a 9 KB answer**, of which reading and printing are about 30. A kernel profile had 13% in `finish_task_switch`, and 12% in
waking other threads, which on a halted virtual CPU is an exit to the host. Each query has three sends and three wake-ups: the client's request, and the two of its read confirmation.

A bare Go server that fills a buffer and writes it to a loopback client needs 0.45 to 0.75 ms of kernel time per MB. The farm panels are 250 MB/s on `tidy` and about 750 MB/s on `fleet`.

| Cores, from profiles after [shard assignment](../docs/sharding.md) | `tidy` | `fleet` | Floor, `tidy` |
|---|---|---|---|
| Sending answers | 0.12 | 0.41 | 0.12: at the floor |
| Confirming reads, with its wake-ups | 0.22 | about 0.2 | 0.15: two sends and two wake-ups |
| HTTP, selectors, planning, allocation; no function above 1.5% | about 0.17 | about 0.2 | 0.08: one wake-up, and cold code |
| Latest values in the store | 0.05 | 0.19 | 0.02 |
| Printing | 0.05 | 0.22 | 0.03 |
| One sensor's hour in the store (35 minutes of data on `tidy`) | 0.06 | 0.03 | 0.01 |
| Fleet mean and today's mean | 0.035 | 0.05 | 0.01 |

The floors are estimates, and sum to about 0.4 cores. With about 0.4 for writes, flushes and merges, 5 million per CPU second needs every row at its floor. Only a lease would remove the second row, and a paused process outlives a lease.

## Kept

Shared, three alternating runs of `7df0eea` and `f97291a`:

| Shape | Before | After |
|---|---|---|
| 40 fleet means per second over 2,500 turbines of `fleet`; server cores, ingest included | 0.36, 0.33, 0.32 | 0.26, 0.24, 0.23 |
| The same through PromQL: **worse** | 0.40, 0.34, 0.33 | 0.44, 0.38, 0.35 |
| 1,500 equal farm panels per second on three nodes that share one core; refused of 15,000 | 12,243, 4,687, 3,914 | 1,818, 1,889, 908 |
| Their p99 | 5,263, 130, 128 ms | 431, 461, 456 ms |

**Windows by interval.** A window per series cost 2.5 µs per series and query, of which arithmetic was a quarter. The rest was about fifteen cache misses. One table per shard and selection, in order of time, took the
aggregates of the default mix on `fleet` from 3.3 to 0.8 s per 15 s. About half of the old figure was a cache that was too small, and the runs had 6 minutes and 1 minute of data.
What remains is mostly finding one field in each new row, which must be scanned to its end because a later value wins.

- Partials without readings were rejected by arithmetic. 5% of the rows are late, and only the readings tell a repeat from a new one; the left edge would also decode 30,000 blocks per cell.
- PromQL's `avg(avg_over_time())` needs a mean per series, so each series is a group, and its merges are scalar where the old code summed a column with vector instructions. It shares the cheaper handling of new rows, which dominates at 2 queries per second.
- The first version charged no cost for a shard, so it never yielded and never started a second worker.

**Shared executions** gain nothing in the default mix: the most popular farm is asked for about 4 times a second per node, for a few milliseconds. They are for many screens that refresh together, and for overload.

**Relays.** With 270 nodes in one process, no node calls more than 24 others. Relays are fixed by the placement. Choosing them by coordinator would spread the inbound connections, but at 2 fleet queries per second every query would dial a new tree.
A relay does not retry, since timeouts would add up level by level. Its effect on CPU time was not measured.

**Between nodes.** On 48 one-core machines, bytes and connections were the limit. Packed pages took the replies to 1,590 farm panels on six nodes from about 370 to 190 MB, in a fleet's first half minute, when lists of names still differ.
Panels now go to any replica, confirmations share one exchange per peer, and dials are paced. These three were not timed by themselves.

## Tried, and not kept

| Idea | Result |
|---|---|
| Space the confirmations 8 ms apart, so that about four reads share one (`91727c8`, with `HOLD=8ms`; against `71644c6`, which packs pages too) | Quiet, cores: `tidy` 1.29, 1.23, 1.34 without and 1.34, 1.20, 1.31 with; `fleet` 2.59, 2.56, 2.79 and 2.73, 2.46, 2.70. The median panel went from 1.2 to 5.6 ms. I expected 10%; presumably the timer and the waiting goroutines wake as many threads as the exchanges did |
| Send without a copy, through `vmsplice` of fresh huge pages | In the bare server, 1.3 to 1.9 ms of kernel time per 3 MB against 1.4 to 1.5. I had taken the copy for the cost; it is 8% of the system call. The rest is per packet, and waking the reader |
| Pieces of 64 KiB to 4 MiB instead of 256 KiB | No difference there |
| `GOMAXPROCS` of 1 or 2 | 0.48 and 0.51 cores against 0.51 for turbine panels alone; with 1, p99 went from 2.4 to 5.9 ms |
| Keep each source's printed text until it changes | Not built. Counters showed that 13% (`tidy`) and 44% (`fleet`) of the series in panels come from unchanged sources. Storing and reloading 150 bytes per series would take half of the saving: an estimated 3% on `fleet` for 300 MB per node, and a loss on `tidy` |

## Deleted

Each was switched off by itself, and the profiles compared (shared).

| Mechanism | Its own gain |
|---|---|
| The projection cache | 0.17 of 16 s, 1% |
| The selection cache | 0.03 to 0.15 of a node's 12 to 22 s, under 1% |
| Prefetching 32 sources' latest entries | None on `tidy` (0.58 s without, 0.37 and 0.60 with), 0.6% on `fleet`. A farm's rows are now adjacent |
| The global cache of JSON names | Negative on `fleet`, where it overflowed: 0.67 of 30 s. Eight recent lists per answer take 0.5 |

## Through PromQL

A bare selector now keeps each value's kind, and prints through the native kernel with names quoted once per model. That change was not timed by itself.
With it, against single-node VictoriaMetrics 1.79 without its cache on the same 9 cores (2,000 turbines of `fleet`, 15 dashboards, one run of 20 s, shared; VictoriaMetrics was saturated at 100 dashboards):

| p50; p99 in ms | sensorlog | VictoriaMetrics |
|---|---|---|
| A turbine's latest values | 2.5; 4.4 | 15.2; 36.1 |
| A farm's | 5.6; 18.3 | 182; 456 |
| One sensor's raw readings, with only a minute of data | 2.8; 4.6 | 2.9; 10.9 |
| The fleet mean | 5.0; 7.1 | 28.9; 38.8 |

## Tests

Eight faults were planted in the windows, the sharing and the relays, such as ignoring a correction, letting a query join a running execution, and dropping a relay's refusals. The tests caught all eight.

## Left

- On `fleet` with 4 cores per node and the load generator on 4 more, the p99 of a turbine's panel was 16 to 18 ms (quiet), over the 15 required.
  Timers around each stage (shared, under heavy outside load) put most of that tail in the confirmation's round trip, then in directory lookups, and almost none in the admission queue. Why a peer at 30% load answers late was not isolated.
- In a cluster's first minute, 13 to 20% of the panels ask the directory for a turbine's shard.
