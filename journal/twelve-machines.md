# Twelve one-core machines with dashboards and a burst

## Question

Nodes that share cores on one machine still recover slowly from a burst ([one-queue.md](one-queue.md)). There a node that falls behind loses CPU time to the others, and loopback has no queue, so only separate machines show whether that matters.

Do 12 one-core machines, from an empty cluster, carry 4 M readings/s of `fleet` with 1,000 dashboards and a burst to 10 M/s? The targets are a write p99 of 200 ms, also with plain dashboard clients, and 95% of the panels served with gzip.
48 machines are run only if they do.

## Result

**No, so 48 machines were not run.** The collapse of [small-machines.md](small-machines.md) did not occur: in nine runs of 56c4e0fb no write got 503, no batch failed, and all 27 data checks passed. One attempt timed out, in run 5.
docs/scale.md has the method; here each of three generators had `--dashboards 334 --rate 4.1e6 --burst-rate 10e6 --burst-period 40s --burst-length 10s --warm-up 15s --duration 50s --retry-timeout 30s`. All runs used the same 15 machines, in this order, each from empty data directories. Slashes separate the generators. Steal time is the highest mean of one machine over seconds 15 to 30, 30 to 40 or 40 to 65.

| Run | Dashboards | Write p99, ms | Panels served | Refused before; in; after the burst | Steal time of a server; a generator | Leaderships started beyond the first 121 |
|---|---|---|---|---|---|---|
| 1 | gzip | 155/147/150 | 93.1% | 69; 3,263; 138 | 28%; 7% | 42 |
| 2 | Plain, profiled | 183/169/179 | 68.9% | 3,551; 5,972; 5,989 | 36%; 10% | 0 |
| 3 | gzip, profiled | 155/148/107 | 92.2% | 173; 3,651; 68 | 21%; 24% | 0 |
| 4 | Plain | 501/425/287 | 62.3% | 4,818; 6,692; 7,367 | 39%; 40% | 30 |
| 5 | gzip | 214/136/2,195 | 95.1% | 0; 2,297; 117 | 32%; 72% | 0 |
| 6 | Plain | 213/477/188 | 67.2% | 3,095; 5,693; 7,632 | 51%; 19% | 32 |
| 7 | None | 339/1,278/241 | | | 60%; 48% | 50 |
| 8 | gzip | 220/314/203 | 83.6% | 1,368; 4,990; 1,841 | 55%; 31% | 38 |
| 9 | gzip, `--batch-delay 50ms` | 267/1,089/150 | 91.7% | 88; 2,606; 1,480 | 56%; 45% | 20 |

The three periods offer 15,000, 10,000 and 25,000 panels. Run 5 is no pass: its third generator had 72% steal time during the burst, and generated 882 of 12,258 batches late.
The slow recovery of nodes that share cores did not appear. In run 1, the p99 per second of the one generator inspected was under 100 ms in the first second after the burst.

## Why panels are refused with gzip

Means per machine in run 1. Run 3 agrees within a few percent.

| | Before | Burst | After |
|---|---|---|---|
| Busy, the tunnel and steal time included | 62% | 81%, from 67 to 95 | 55% |
| The server process | 25% | 34% | 24% |
| Received; sent, MB/s | 17; 13 | 36; 16 | 17; 13 |
| Mean duration of a write on the server | 31 ms | 47 ms | 26 ms |
| Nodes with a query limit of 2 at the period's end | 2 | 11 | 0 |

In runs 1 and 3, 94% of the refusals fall into the burst. In run 1 all are of the priority `query` on the receiving node, and none of `peer_query`. The target allows 2,500, so 1,000 to 1,400 more panels are needed.

**The limit falls before a machine is full.** In these two bursts, ten times a node was at most 77% busy. Seven of those refused 15 to 48% of their panels, and three none. Nodes over 90% busy refused about 60%.
By `feedback.go`, a baseline of 8 ms gives a write threshold of 34 ms, and the limit halves for each further 8 ms. It is 2 at about 58 ms, and pauses follow. So queries yield fully at under a third of the writes' target.
A query that is slower than its own baseline lowers the limit too. The metrics do not say which rule acted, and the limit was sampled only at the end of each period.

**Serving everything would fill the machines.** Without dashboards, the nine machines with little steal time were 20 to 45% busy before the burst of run 7, and 35 to 62% during it. Dashboards add about 25 points.
The busiest nodes receive 44 to 49 MB/s in the burst and the least busy 24, because a gateway stays with one node. Each gets the same number of panels.

**The profile has no single peak.** Shares of the servers' samples in run 3; system calls overlap the other rows:

| | Before | Burst |
|---|---|---|
| Executing queries | 21% | 20% |
| Decoding pages, printing and compressing answers | 17% | 8% |
| The replication engine | 14% | 16% |
| Write requests | Under 8% | 12% |
| Flushes | Under 8% | 9% |
| System calls | 19% | 23% |

The cost of executing queries rises from 5.3 to 6.4 CPU seconds in 9 s, while a third fewer are served. A guess: more values change between two panels, so less is reused. The first flushes also fall into the burst.

## Why the write p99 is missed

It passed 200 ms in every run in which a server had 39% steal time or more, or a generator 40%, and in no other. That includes run 7, which had no dashboards and the worst servers.
There, a node with 58% steal time had handed over its leaderships, but still received 46 MB/s from its gateways. Its writes took 296 ms on average, against 27 to 46 ms on ten others. Moving leaders does not move clients.
That node also started 10 leaderships after the burst, still at 51% steal time.

Steal time grew over the 17 minutes, mostly on the same three machines, for an unknown reason. So these runs do not separate the effect of plain clients from that of the machines. Plain clients add about 10 ms to the median,
and run 2 met the target by refusing 31% of the panels. For the same reason, runs 7 and 9 do not show the floor of the write latency or the effect of the batch delay.

## Not tried

| Option | Evidence and risk |
|---|---|
| Let queries keep more slots while writes are far below their target, or the machine has idle time | Refusals at 64 to 77% busy. But plain runs have at most 17 ms of write p99 to spare |
| Move gateways off a slow or full node | The 296 ms of run 7, and received bytes that differ by a factor of 2. It needs a signal that stock clients or proxies follow |
| Count the reductions of the query limit by rule | It would show which threshold to change |
| Flush later during a burst | 9% of the server's time, or 3% of the machine |

Record the steal time of every machine, generators included, in any repeat. It varied more than the variants did.
