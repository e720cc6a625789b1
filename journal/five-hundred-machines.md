# Where the time goes on 486 machines

This follows [the table of 360 machines](where-the-time-goes.md), after the changes to [formation](cluster-formation.md#formation-without-the-metadata-leader), [the directory](metadata-leader-load.md),
[holding](batching.md#when-holding-pays) and [overload](retry-avalanche.md#third-round-refuse-as-rarely-as-the-timeout-allows).

## Questions

Local processes share one kernel, one clock and a loopback without delay. They cannot answer these:

1. On 48 machines, does the new holding rule halve the median write, at the same CPU time? Are panels still refused in the first seconds?
2. Do about 1,000 machines form within a minute, stay ready, and idle at under 2% of a core?
3. From an empty cluster, do 300,000 turbines pass the metadata leader without a write over 1 s?
4. Do they carry 40 M readings/s with a burst to 100 M/s while 5% fail, to a completed data check? At which load do they break, and why?

**1,000 machines could not be had: at most 500 were available.** So 486 servers and 14 generators took the load that was meant for 1,000.
A last run put two servers on each of them. It shows what grows with the number of members, but not 1,000 networks or disks.

## The table

One run of 8396e51a: 486 empty one-core machines and as many shards, 300,000 turbines with 20.1 million series, and 1,000 gzip dashboards. The load is 41 M readings/s, and 100 M/s from second 60 to 120.
At second 85, 12 machines of one zone lose power and 12 servers are killed. They restart at second 145, and the load ends at 170. **No batch failed, none got 503, and the check found no mismatch in 10.2 billion readings.**

The load is an open loop, so the rows with "after" give each node's last acknowledgment after the end of the phase. Machine time is the mean of the running machines, in percent of one core.

| Phase | Took | Limit, and how it was counted | 50%; 90%; last machine | Write p50; p99, ms | Turbine; farm panel p50 and p99, ms | Machine time: computing; server's system calls; network; disk; stolen; idle | Idle machines wait for | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Forming | 3.8 s | 0.4 s, as for 360 | Ready after 3.7; 3.7; 3.8 s | | | 1.5; 2.6; 3.2; 0.3; 3.2; 89 | The first seed, which polls all others and was 81% busy | No tail: one probe makes all nodes ready |
| Creating 20 million series, seconds 0 to 5 | 5.27 s | 5.01 s | 0; 13; 271 ms after | 14.9; 853, worst 1,326 | 90 and 544; 116 and 568 | 4.8; 6.8; 13.5; 2.3; 6.2; 66 | Routes | Waiting for others, in seconds 0 and 1. The metadata leader's machine was the busiest, at 87% |
| 41 M/s, seconds 20 to 60 | 40.38 s | 40.01 s. A write: 7.8 ms, and 27 ms at the p99 size, as for 360 | 0; 10; 381 ms after | 11.1; 80 | 16 and 101; 39 and 181 | 3.9; 2.3; 12.6; 1.2; 6.5; 74 | Requests | More work and slower machines: 33% of the slowest 1% have over 1 MB, against 5% of all. 19% went to a machine with over 25% steal time, against 6% |
| Burst to 100 M/s, seconds 60 to 84 | 24.17 s | 24.01 s | 0; 23; 170 ms after. No backlog forms | 11.3; 177 | 12 and 150; 31 and 271 | 6.0; 3.4; 18.7; 1.9; 6.7; 63 | Requests | Four nodes received 24% of the slowest 1%, the first with 68% steal time |
| 5% fail, seconds 84 to 95 | 5.0 s | 0.02 s: a reset, a vote and a retry | 0; 28; 259 ms after | 11.6; 158 | 11 and 173; 28 and 270 | 5.9; 3.2; 18.8; 1.8; 6.4; 64 | Requests | The fault: 153 batches were retried. Two went to machines that lost power, and waited for the client's 5 s |
| 100 M/s without them, seconds 95 to 120 | 25.13 s | 25.01 s | 0; 19; 132 ms after | 12.2; 127 | 11 and 153; 30 and 238 | 5.8; 3.2; 19.0; 1.8; 7.5; 63 | Requests | Slower machines: 30% against 8% |
| The 24 return, seconds 145 to 155 | 0.8 s until ready | 0.3 s | Ready after 0.5; 0.6; 0.8 s | 10.6; 102 | 10 and 115; 23 and 192 | 3.6; 2.0; 13.8; 1.0; 6.7; 73 | Requests | Within two probes. The end of their catch-up was not sampled |
| Data check | 52.7 s | Not counted | Generators: 47.8; 51.1; 52.7 s | | | Not analyzed | | |

Ten panels failed, all sent to a dead node within a second of the fault. Every other node answered each probe of `/ready` with 200. An idle server used 1.3% of a core, and the metadata leader 4%.
There was one controller. Twenty slow leaders were deposed.

**The machines still mostly wait for requests, and their tunnels take twice the servers' CPU time.** At 41 M/s the median write is at 1.4 times its limit, and the p99 at 2.9 times; the aims were 1.3 and 2.

### Method

A sampler on each machine read `/proc/stat` and the server's `stat` and `schedstat` every second. It probed `/ready` four times a second until the first 200, and then every 5 s.
"Network" is all CPU time outside the server, and is 2.9% on the idle cluster. A temporary patch made `bench` log every request, so percentiles are over all requests.
Steal time is that of a write's first node only, not of its leader, followers or generator. docs/scale.md has the commands.

## Pushing until it breaks

The same machines and build, one run each. The first four rows continue on the first run's data.

| Case | Result |
|---|---|
| All servers are killed, and started together | Ready after 1.7 s. Into 100 M/s with cold caches, the p99 was 500 ms in the first second and 87 in the third |
| 100 M/s, with a burst to 300 M/s for 15 s | 294 M/s, p50 37 ms, p99 389 ms, worst 5.5 s. No refusal, retry or failed panel. The machines were 60% busy, and the busiest 99%. The p99 was 83 ms in the second second after it. No data check |
| A second such burst | 292 M/s, p99 657 ms, worst 7.7 s. In both bursts the slowest 1% spent 80% of their time in the generator, before they were sent: a correction waits for its original, and one gateway is one stream to one node |
| A zone is cut off from the other nodes, not from the clients, for 25 s at 41 M/s | **30 M/s, and writes of up to 33 s.** Each of its 162 nodes [held nearly every write for 3.7 s](bugs/cut-off-node-holds-writes.md), and a generator's next 11 URLs were in the same zone. Exactly those nodes failed `/ready`, by which `bench` does not route. The p99 was normal 7 s after the end. No batch failed, and the data check passed |
| 972 servers and shards, two on each machine with `--memory-limit 1536MiB`, from empty | Ready after 5.8 s, and idle at 1.0% of a core each. The slowest first write took 2.4 s. Then 41 M/s had a p99 of 98 ms, and 100 M/s 117 ms. After 48 servers were killed in the burst it was 108 ms. No batch failed, no panel was refused, and the data check passed |

The cluster did not break from load. The generators were 70% busy at 300 M/s, so no more was offered.

## 48 machines, against 0.6.0

873c4f7e and 2551e67a alternated on the same machines, from empty: 4.1 M/s, and 10.2 M/s in seconds 35 to 50. Steal time was 8 to 17% on average, and up to 63% on one machine. Every data check passed.

| | 873c4f7e | 0.6.0 |
|---|---|---|
| Ready after, s | 2.4, 3.1, 3.0 | 4.4, 4.0, 3.8 |
| Seconds 0 to 10: refused panels; turbine panel p99, ms | 0, 0, 0; 381, 256, 178 | 143, 0, 3; 1,430, 788, 937 |
| The slowest write then, ms | 647, **1,068**, 592 | 1,303, 477, 611 |
| Seconds 10 to 35: write p50, ms | 13.7, 13.7, 13.2 | 22.7, 27.5, 22.9 |
| Write p99, ms | 123, 159, 82 | 139, 178, 113 |
| Server cores | 4.71, 4.72, 4.57 | 4.51, 4.86, 4.62 |
| Burst: write p50, ms | 14.8, 12.2, 19.9 | 34.0, 34.2, 30.5 |
| Write p99, ms | 137, 123, **223** | 152, 201, 109 |
| Server cores | 6.74, 6.60, 6.93 | 6.48, 6.68, 6.56 |
| Panels refused after second 10 | 0, 0, 14 | 0, 20, 0 |
| Syncs of the whole run, thousands | 170, 167, 164 | 135, 135, 132 |

The median fell by 40 to 50% for a quarter more syncs, and for about 3% more CPU time in the burst. The p99 follows the steal time in both versions.

## What stands in the way

| Aim | Measured | Obstacle |
|---|---|---|
| Formation in 5 s | 3.8 s on 486 machines; 5.8 s with 972 servers | Met at the size that it was set for |
| No write over 1 s from an empty cluster | 1.3 s, from 4.5 s on 360 machines; 2.4 s with 972 servers | All assignments pass one core, of which the server got 29% while the tunnel and the host took the rest. Sharing that work needs a partitioned directory, and an epoch for each part |
| No refused panel | None on 486 machines. 14 in one burst of three on 48, with 17% steal time | Panels yield to writes on a starved machine, by design |
| The median within 1.3 times its limit | 1.4 times on 486 machines, and 1.7 on 48 | A write passes four machines, each of which runs a tunnel on the server's core. Runnable server threads waited for 10% and 20% of the time. With a delay line and no tunnel it is [1.1 to 1.4 times](large-writes.md) |
| The p99 within 2 times | 2.9 times; 3.0 to 5.9 on 48 | Large bodies and steal time, as on 360 machines. With a delay line it is 1.0 to 1.4 times |

A panel of a turbine takes 48 ms at the median in seconds 5 to 20, and reaches 10 ms only after a minute. A node's sockets rise from 300 to 950 in that time, so first connections to leaders are the probable cause. That was not isolated.

## Mistakes

- The first start of the partition's run was refused by `bench`, because the bursts had written data five minutes ahead. Its fault was canceled before it began.
- The generators' URLs were sorted by zone, which is the worst order for a failed zone.
- These runs had no profiles, and no timestamps inside a write.

## Zone failures on 120 machines

Joint memberships, the first election by a majority and the refusals of an isolated node then changed how a large cluster forms and fails. A second request for 1,000 machines was refused like the first.
So one run of 22a438b6 on 120 one-core machines asked whether a cut-off zone still holds writes, and whether moves survive the loss of their zone.

The load was 4.1 M readings/s with a burst to 10.2, and 1,000 dashboards. One zone was cut off from its peers for 25 s. Then 12 nodes of another zone were drained, and that zone was cut off 2 s later, for 20 s. Last, four machines lost power.

- The cluster was ready after 1.9 s at the median, and 2.6 s on the last machine.
- Refused writes took 0.23 s at the median, and 3.7 s at the p99. Before, nearly all took 3.7 s.
- All 12 drains ended with success within 11 s, during the cut. The cluster ended healthy, and `verify` found equal replicas.
- The first generator's data check found no mismatch in 282 million readings.
- 9% of its panels failed. Cut-off nodes still hold a query for up to 11 s, and then often call it an overload.

**Mistake.** The machines were returned before the generators' files had been fetched. So the latency of acknowledged writes, the other two generators' checks, and the zones to which the drained replicas went are unknown.

## The release candidate

Question: does the code of 0.7.0, with joint memberships and disk credits, form on about 1,000 machines, and carry 40 M readings/s with a burst to 100 M/s while 5% fail, to a completed data check? No such run has had this code, and none that size.

A third request for 1,000 machines was refused, so 5d66cce1 ran once on 486, with the load of [the table](#the-table). At second 90, 24 machines of one zone lost power, and they restarted at 137.
From second 156 to 178 another zone was cut off from its peers, and a second burst began at 180. **The check found no mismatch in 12.5 billion readings, and `verify` found equal replicas of all shards.**

| Seconds | Acknowledged, M/s | Write p50; p99; worst, ms | Turbine; farm panel p99, ms | Failed panels | Server cores | Machine time: server; network; disk; stolen; idle |
|---|---|---|---|---|---|---|
| 0 to 5, from empty | 39.1 | 21; 2,161; 2,751 | 1,133; 1,228 | 0 | 62 | 12.4; 13.1; 2.1; 2.9; 70 |
| 20 to 60 | 40.4 | 10; 64; 905 | 80; 241 | 0 | 32 | 6.5; 12.7; 1.2; 3.8; 76 |
| 60 to 89, the burst | 98.9 | 12; 88; 2,219 | 88; 265 | 5 | 49 | 10.0; 19.5; 2.0; 4.3; 64 |
| 89 to 100, 5% fail | 99.4 | 12; 141; 5,077 | 177; 352 | 28 | 49 | 10.2; 20.3; 1.9; 4.4; 63 |
| 100 to 120, without them | 99.0 | 12; 181; 5,249 | 180; 365 | 1 | 47 | 10.2; 20.3; 1.9; 4.0; 64 |
| 155 to 175, a zone is cut off | 36.0 | 18; 16,137; 25,443 | 12,634; 12,399 | 4,218 of 19,887 | 44 | 8.9; 13.3; 0.6; 4.4; 73 |
| 185 to 200, the second burst | 101.0 | 13; 214; 60,001 | 167; 416 | 62 | 56 | 11.4; 22.8; 1.9; 4.7; 59 |

- **Formation** took 4.7 s, and 6.1 s on the last machine. An idle server used 1.2% of a core.
- **The cut-off zone held its queries,** which used up the dashboards' connections: the median of all panels was 6 s.
- **Two batches failed after 60 s of retries.** After the cut, the tunnels of five machines stayed broken toward some of their peers for minutes, as the network's own monitor showed. One of them led a shard, and still reached its followers.
  The nodes that could not reach it answered 503 for that shard, and no replica forwards for them. Only the nodes' logs were examined, so a part of that outage may have another cause.

### Is the first second slower?

The slowest first write took twice as long as with 8396e51a. So 5d66cce1 and 050eab4f, which has neither joint memberships nor link windows, alternated on the same machines, from empty.

| Seconds 0 to 5, in the order of the runs | 050eab4f | 5d66cce1 | 050eab4f | 5d66cce1 | 050eab4f |
|---|---|---|---|---|---|
| Ready at the median, s | 3.7 | 3.5 | 3.7 | 3.3 | 3.0 |
| Write p99, ms | 2,004 | 1,358 | 1,238 | 1,518 | 1,312 |
| Slowest write, ms | Over 6,000 | 2,642 | 2,496 | Over 6,000 | 2,376 |

No regression shows: these machines were slower. In two runs, 37 and 22 batches exceeded the generators' 6 s because some nodes reached no leader of their shards, probably through the same tunnels.

**Mistake.** A sixth run started while some servers of the previous cluster still ran. The emptied nodes joined that cluster, and rightly waited for an operator.
