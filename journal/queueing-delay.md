# Limits from queueing delay

## Problem

[The admission queue](admission.md) had four signals: the slots' delay, the process's CPU time, the machine's idle and kernel time, and the latency of writes. Refusals were held back.
At ten times the capacity, writes failed, a quarter of the capacity was served, and a refusal took seconds. On 48 machines the throttle refused 1 to 3% of the panels at ordinary load:
it limited the *rate* of queries whenever writes were slow, also when fewer queries could not help.

## Design

Whatever the bottleneck is, queries wait in front of it too. So their own latency, against its median at the least concurrency, sets the number in flight, as in TCP Vegas and LEDBAT.
A limit on concurrency needs no estimate of the capacity, and refuses nothing while the queries in flight are few. The same meter paces backfill by the latency of live requests.
That replaced the throttle, both utilization rules, the pacing of scans, and the holding of refused queries.

| Option | Verdict |
|---|---|
| The machine's idle time in place of the process's CPU time | Not built. Other programs on the machine would starve scans, as they once did in two fault tests |
| The latency of live writes alone | Not built. An election or a slow disk would refuse panels, which was the fault on 48 machines, and a node without writes would have no limit |
| The least latency of an interval, as in CoDel | Not built. One follower read or invalid request per interval would hide any queue |
| Each query moves the limit by a quarter, up or down (chosen) | It settles where the median is at the threshold, and needs no interval or histogram |

The tests in `internal/admission` run it on a fake clock, against a link that the slots do not see. They found three faults before any cluster did:

- A baseline that started at zero took 2.5 s to learn a round trip of 100 ms, and refused a tenth of the queries. It now starts as a mean.
- A baseline from a slow period never fell, because the load never fell far enough to measure it again. It now decays while the load is excessive.
- After an election the queue's length times the recent service time looked like an overload. Before the first refusal, a query now counts as 1 ms.

## Ten times the capacity

The command of [admission.md](admission.md), with 8 s of warm-up and 15 s measured, on an 8-vCPU machine. One run each unless two figures are given. The speed of that machine drifts by a third.

| Version, at 20,000 queries/s | Write p50; p99, ms | Served per second | Refusal p99, ms |
|---|---|---|---|
| 0.3.0, on a busy 32-vCPU machine | 52; 313 | 459 | 9,100 |
| These limits and refusals from the request line, on the same | 50; 133 | 1,074 | 102 |
| The same version on the 8-vCPU machine | 50, 48; 153, 116 | 1,400, 1,405 | 85, 115 |
| With `GOMAXPROCS=1` | 323; 1,230 | 1,216 | 2,791 |
| Time slices of 1 ms; 0.3 ms (chosen); 0.1 ms | 29; 73, 30; 72, 27; 70 | 2,302, 1,738, 2,090 | 50, 60, 67 |
| 0.3 ms with `GOMAXPROCS=2` | 36; 118 | 1,347 | 101 |

**The kernel's time slice was half of the write latency.** The queue lets one query compute at a time, but since Linux 6.6 a thread that wakes does not preempt one that has not used up its slice, which is about 3 ms here.
A write needs about ten wake-ups on three nodes. From Linux 6.12 a thread may ask for a shorter slice without a privilege. The three values did not differ beyond the machine's drift.

**A refusal** now scans the header for its end, looks up the path, and sends bytes that were formatted at the start. With [batched polling](event-loop.md) it costs 12 µs, against 45: 7% of the core for 8,500 sends a second,
and 3% for the reads. The send includes the client's side of TCP on loopback, so little is left to gain.

**The generator** shared one pool of connections between gateways and dashboards, so held refusals used up the descriptors that writes needed. Dashboards now have their own, with at most two thirds of the descriptors.

**A standing queue.** At 1.25 times the capacity nothing was refused and every panel took 3.5 s: a dashboard has one query in flight, so the server's delay stayed at 1.2 s, below the 2 s allowed for a burst.
Half a second of delay that lasts for 2 s now starts the shedding too, and the same load has a median of 20 ms.

## Five nodes

On three nodes every panel is local. With five one-core nodes at 11,000 queries/s, the first version was worse than 0.3.0. One run each:

| Version | Write p99, ms | Served per second | Queries in flight per node |
|---|---|---|---|
| 0.3.0 | 58 | 2,929 | |
| Queueing delay alone | 213, 198 | 3,102, 2,874 | Up to 520 |
| A fixed limit of 4 | 62 | 3,403 | Up to 8 |
| At most 4 per core while slices fill half of the time, and peers' queries first | 62, 64 | 3,231, 2,950 | Up to 17 |
| The same with 8 (chosen) | 69 | 3,608 | |

**Wrong guess:** that latency alone would do. The baselines had been measured during the cold start, at 20 to 90 ms, and the queries that waited in other nodes' queues kept them there.
A faster decay cost a distant cluster a fifth of its goodput in the model. Whether more concurrency can help is told by the cores' idle time, so the queue now uses its own slices' share.

On three nodes, 4 against 8, alternately: 1,909 and 2,157 served against 2,216 and 2,553 at 25,000 queries/s, and a turbine panel p99 of 120 and 344 ms against 36 and 20 ms at 1,500. Four large answers kept small panels out.

## Backfill

`--profile reconnect --dashboards 1000` on three unpinned nodes with `GOMAXPROCS=4` that share 8 vCPUs with the generator. One run each.

| Version | Live p99, ms | Turbine; farm panel p99, ms | Backlog, M/s |
|---|---|---|---|
| 0.3.0 | 146 | 157; 165 | 13.6 |
| Paced by the delay of live requests | 83 | 37; 63 | 4.8 |
| Also the short time slice | 66 | 27; 53 | 6.8 |

The nodes' own CPU time never showed that the machine was full. The price is a backlog that takes twice as long on such a machine.

## Write overload

Three nodes on one core together, so that `sensorlog bench --profile tidy --turbines 6000 --max-attempts 1` can offer three times their capacity of about 12 M/s. One run each.

| Version | Goodput at 16 to 20 M/s; at 40 M/s | Refusal p50; p99 at 40 M/s, ms |
|---|---|---|
| 0.3.0, whose held refusals stall the generator, so that less is offered | 12.2; 9.5, with a median latency of 1.3; 6 s | 3,516; 3,604 |
| Refusals are held while writes are slow, their queueing included | 8.2; 2.6 (at 32 M/s) | 23; 3,742 |
| Only the time outside the queue counts | 7.5; 5.6 | 10; 138 |
| Writes are refused from the request line, and `MSG_TRUNC` drops their bodies. Also batched polling, and 1 GiB of memory instead of 3 | 9.9; 7.8 | 7; 82 |

A refused body of 140 KB cost 85 µs and now costs 40, nearly all of it in the kernel. At three times the capacity that is a fifth of the core, and it is why goodput still falls.
**Wrong guess:** that slow writes show a full network. The first seconds of any overload have slow writes, because the queue is long, and holding refusals then stalled the clients.

## Machines whose network is the bottleneck

Twelve one-core machines, 4.1 M/s and 1,000 dashboards from an empty cluster. A machine's tunnel carries about 35 MB/s in all, and the writes alone need half of that.

The first version collapsed to 0.5 M/s, where 0.3.0 carried 2.7 M/s and refused 98% of the panels. Two causes showed in the metrics:

- 83 queries ran on each node. A query stopped counting after 200 ms, and changed the limit only when it ended, seconds later. Now the end of its lease counts as a delay, and live writes that wait leave one query per core.
- Each node received twice the offered bytes, because a held refusal still reads its body. While writes are slow, the node now closes the connection instead.

Those two gave 1.7 to 2.2 M/s. An answer still fills the tunnel after its query has ended, so one query in flight was too many. With 4 queries a second while more than 50%, 20% or 5% of the writes
took over 500 ms, the machines carried 2.7, 2.8 and 3.5 M/s. **So a rate limit came back,** at 10%, with two conditions that the old throttle lacked: the slow writes must have committed and must keep coming,
and queries must be slow too. An election, a slow disk or a shard without a majority meets only one of them.
With that and the [other changes for small machines](scale-with-dashboards.md), one run carried 4.1 M/s, abandoned 20 batches against 1,331, and served 30% of the panels. Its write p99 was 400 to 600 ms.

On 18 such machines at the density of 48, no panel was refused. `SO_SNDBUF` of 128 KiB on client sockets halved the turbine panel's p99 there, raised the farm panel's median by 60%, and did not change the writes. It was not kept.

## Results of 0.4.0

Three runs each on one 8-vCPU machine, alternately with 0.3.0, with the same generator.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| 25,000 queries/s: acknowledged of 2.03 M/s; write p99, ms | All; 83, 86, 76 | 1.81, 1.90, 1.85; 299, 275, 302 |
| Served per second, against 2,247, 2,655 and 2,788 at 3,500 queries/s | 2,079, 2,373, 2,331 | 602, 645, 738 |
| Refusal p99, ms | 51, 54, 54 | 12,700 to 13,000 |
| Backlog with 1,000 dashboards: live p99, ms | 75, 98, 80 | 145, 153, 115 |
| The backlog's rate, M/s | 9.1, 8.5, 6.7 | 11.8, 10.8, 12.9 |
| Writes at 36 M/s: goodput, M/s; refusal p99, ms | 8.8, 12.3, 10.5; 83, 59, 53 | 7.5, 5.9, 7.1; 3,600 |
| Writes at 12 M/s, about the capacity: goodput | 11.8, 9.5, 9.5 | |

**A restart of all nodes without the page cache met its target in one run of three.** Under 4.1 M/s, seconds 10 to 20 had a p99 of 17, 75 and 576 ms for a turbine, 42, 198 and 1,254 ms for a farm,
and 47, 2,232 and 1,931 ms for the fleet mean; 0, 0.4 and 28% of the panels failed. Writes go first, and in the last run their backlog took 16 s to drain, against 6 s. That run has no profile.

**Left.** A backlog is slower without dashboards too: 7.0 against 13.0 M/s in one pair, at a live p99 of 60 against 103 ms. A higher `writeDelayTarget` should give that back, but the row above has no margin.
At 1.3 times the capacity, a second without a refusal ends the overload, and the next one again starts with panels of up to 2 s.

A burst of 1,000 bodies of 1 MB for one shard made a node refuse a small write to another, because a body's shard is unknown until it is parsed. Writes far below the mean size are now not shed.

## Distant peers

The test of a shared link with peers 50 ms away failed at random, with 83 to 88% of the capacity served against its bound of 85%. Over 30 seeds of arrivals the shortfall was larger, so the fault was the queue's.
A trace showed why. The decaying baseline pushed the limit down for two seconds, until it reached 2 and the baseline was measured again. Doubling then overshot to 20, which delayed the writes.

| Model, 30 seeds; the bounds are 2,040 served of 2,400, and a write p99 of 150 ms | Served: least; median | Write p99: median; worst |
|---|---|---|
| Before | 1,804; 1,936 | 143; 189 |
| Doubling after 8 prompt queries, not 16. It passes on the test's seed alone | 1,830; 1,940 | 151; 189 |
| No decay, which a baseline from a slow period needs | 2,250; 2,327 | 188; 202 |
| Doubling after 64 | 1,790; 1,887 | 112; 127 |
| The baseline is measured with up to 4 queries per core, not 2 | 2,159; 2,210 | 172; 197 |
| Both (chosen) | 2,135; 2,195 | 125; 144 |

Nine pairs at 25,000 queries/s on two 8-vCPU machines show no difference beyond their noise. Served per second: 910 to 2,200 with the change, and 1,190 to 2,350 without.
The write p99 was 82 to 109 ms and once 1,499, against 80 to 131 and once 390; each outlier was a machine's first run. Both versions exceeded 100 ms in four or five runs of nine.
With a backlog and dashboards the live p99 was 69 to 77 ms against 81 to 87, in three pairs. The change was not run on 12 or 48 machines.

## Merges and memory

Merges and rollups take slots below scans, with a quarter of the cores guaranteed, up to one. Flushes take none, because writes wait for them.
Their buffers and those of uploads are a class of the budget. They cannot be refused, so the class's limit sizes the rollup tiles and the number of uploads.
