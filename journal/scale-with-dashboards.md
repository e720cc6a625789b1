# The main job on 12 to 984 machines

[scale.md](scale.md) ends with fan-out as the limit, and none of its runs had dashboards. This entry follows the first runs with [shard assignment](shard-assignment.md).
docs/scale.md has the method. Unless stated: one-core machines, default flags, `fleet`, 1,000 dashboards, an empty cluster, one run. Ranges span the generators.

## The first seconds of an empty cluster

At d180cb6, 48 machines offered 4.1 M readings/s acknowledged 0.1 M/s for two minutes, also without dashboards. Once warm, the same build carried the load.
Each directory miss opened its own connection to the metadata leader, whose one core then had 700 calls in flight. The metadata group changed its leader 10 times, and each change failed the calls.
No test on one machine had shown this.

At da05380 a node has one call in flight, which its waiting requests share, and large clusters use relays. The p99 of the first seconds then stayed near 1 s on 48 machines, and under 0.5 s on 360.

## 48 machines at 4.1 M/s

| Build, variant | Acknowledged | Write p50; p99 (ms) | Turbine; farm panel p99 (ms) | Server cores |
|---|---|---|---|---|
| f3bd1e0, hash of `turbine` | 1.6 M/s | 17,000; timeouts | | 11 |
| da05380, warm, no dashboards | All | 12 to 16; 43 to 108 | | 3.1 |
| da05380, warm | All | p99 83 to 163 | 58 to 137; 206 to 1,087 | 5.6 |
| 4264ea6 | All | 12 to 26; 93 to 147 | 80 to 125; 187 to 766 | 6.2 |
| 126afd1, `--locality-key ""` | 0.6 M/s | Timeouts | 56%; all failed | 11.3 |
| 126afd1, `--shard-key farm` | 2.6 M/s | 935 to 1,539; timeouts | All; 73% failed | 9.4 |

The last two rows had two generators instead of six, and abandoned a batch after 8 s. Every data check finished without a mismatch.
The hash of `turbine` is worse than at f3bd1e0 in this run. It has lost its relays and rounds ([batching.md](batching.md)), and it started cold; the two causes were not separated.

**Profile** of the servers at da05380: system calls 25%, printing answers on the receiving node 19%, the scheduler 14%. The tunnel and the kernel take about three times the server's CPU time, on the same core.

**Floor.** The answer for a large farm is megabytes of JSON, which one core prints and then sends through its tunnel. Writes and small panels on that node wait behind it.
That fits the spread between generators, each of which queries its own farms: the farm panel's p99 differs by a factor of 4, and the write p99 follows it.
Compression of answers was not tried, since the benchmark's client does not ask for it.

## 12 machines: a retry storm

| Build, load | Result |
|---|---|
| 4264ea6, closed loop, no dashboards | 8.1 M/s |
| 2c8db39, 4.1 M/s, no dashboards | All acknowledged. The p99 peaks at 2.0 s in the fourth second, and is then 65 to 92 ms |
| 2c8db39, 2 M/s | A p99 of 3 to 8 s for 19 s, then 0.2 to 0.6 s. 43% of the turbine panels failed |
| 4264ea6; 2c8db39, 4.1 M/s | 0.42; 0.45 M/s, and no recovery while the load lasted |
| 126afd1, 4.1 M/s: queries are limited while the machine has no idle time | 0.57 M/s, although 95% of the queries were refused |

A machine had no idle time (25% user, 48% system, 22% steal) while its server used 0.22 to 0.3 of the core. Admission watched only the process's CPU time, so it refused 713 live writes on one node and 285 panels.

Shedding the queries did not end the collapse. The backlog of the first seconds, when 2 million series are created, just stays near the 1.7 s from which writes are refused; dashboards push it over.
Then about 2,000 attempts a second arrive for 490 batches. Each refused body still crosses the tunnel, which is most of the cost of an accepted one. A node had refused 500 to 1,150 requests after 18 s, timed out on 130 to 260 and completed 200 to 400.

A wrong guess: that slow nodes handing over their leaderships kept the collapse going. One log had that message, but at 126afd1 each sampled node had started 10 to 12 leaderships, for its share of 10.

e0a2f4f then made a saturated machine hold each refused write for 3.5 s, to slow the retries, and lowered the query rate sooner. That ended the collapse.
At 108b930, on other machines, with three generators and no data check, no batch failed and 11 attempts got 503. The backlog was gone after 9 s, with a worst latency of 5.3 s.
The write p50 was then 49 to 52 ms and the p99 393 to 454 ms, on 3.1 server cores. 73% of the panels were refused. The two changes were not measured apart.

## Peak ingest

4264ea6, closed loop with 8 batches in flight per machine, no dashboards and no finished data check.

| Machines | M readings/s | Server cores per machine | Version 0.2.0 |
|---|---|---|---|
| 3; three clusters | 3.84, 3.06, 2.81 | 0.30 to 0.34 | 2.3 |
| 12; one generator of four cores | 8.07 | 0.25 | 6.8 |
| 48; six generators | 32.4 | 0.21 | 20.3 |

That is 66% of linear, from 55%, against a target of 80%. The six generators had equal shares of the nodes and of the batches in flight, and reached 2.4 to 7.6 M/s. Six times the best is 93% of linear.
So the limit is uneven load, probably a large farm on one receiving node, as in scale.md; this run has no profile. The 12-machine figure is about what the best generator reached here, so the client may have limited it.

## 360 machines

2c8db39, 10.3 M/s offered. Formation took about 30 s.

| Run | Write p50; p99 (ms) | Turbine panel p50; p99 (ms) | Data check |
|---|---|---|---|
| Empty cluster | 11 to 16; 38 to 54, one generator 138 | 23 to 41; 133 to 169 | 17 to 25 s |
| Third run, 18 servers killed | 11 to 13; 41 to 54, one generator 109 | 9 to 10; 41 to 54, one generator 154 | 7 to 10 s |

The kill is invisible in the p99 per second. Version 0.2.0 had 111 to 508 ms without dashboards. The same generator was slow in both runs, also before the kill; its cause was not sought.
Panels are three times as fast in the later run, probably because each node's first panel of a turbine needs a lookup and a connection.

## Shards without a majority

Nodes form sets of three that share all their shards. On 48 machines, two dead servers therefore take 7 or 8 of the 120 shards, and the target's 2 cannot be arranged. They were measured on 360.
Batches were abandoned after 8 and 6 s, and their share is estimated from the 26 and 24 s in which they failed. The servers were restarted for the data check, which found no mismatch.

| | Batches | Turbine panels | Farm panels |
|---|---|---|---|
| Version 0.2.0, 8 of 120 shards, 48 machines | 16% | | |
| 7 of 120, 48 machines, 4.1 M/s | 92% | 93.8% | 88.2% |
| 2 of 120, 360 machines, 10.3 M/s | 96% | 98.4% | 92.6% |

On 48 machines the write p50 stayed at 26 to 36 ms. One generator's panels queued for seconds, because its failing panels held all of its dashboards for 6 s each.

**Unexplained:** on 360 machines, the p50 of two generators rose from 15 ms to 1 s within 20 s, and their rates fell by a third. A third lost half of its rate at once. The other three, which share the same shards, stayed at 12 to 16 ms.
So the delay is in the generators or their receiving nodes, whose servers used at most 16% of a core. A guess: each abandoned batch makes the generator avoid that node and move its farms to the next, whose caches are cold. No goroutine dump was taken.

## A zone is cut off

48 machines, 4264ea6, five generators. Two servers of the zone were killed first, without a 503. The zone was then cut off for 17 s, from the generators too. No batch failed, and the slowest took 5.4 s, one generator's 8.2 s.
The p99 of a second was back under 300 ms after 11 s. Panels had a p99 of 15 to 26 s: those sent into the zone wait for up to 30 s, and a dashboard has one query in flight.
One generator had a write p99 of 1 to 3 s already before the cut, for an unknown reason.

## 984 machines

5de98df, 984 shards, 300,000 turbines, 41 M/s offered by ten generators of eight cores.

| | Result |
|---|---|
| From the last process start to `/ready` on 30 nodes | 68 to 78 s; version 0.2.0 took 28 s. Many nodes had been waiting for three minutes, so their retries may have backed off. Not repeated |
| Idle CPU of 30 servers, 10 s | Median 1.1%. Three that were sampled while the load began had 2.4 to 4.5% |
| Series on the heaviest shard, over the mean | 1.58 |
| Empty cluster | The full rate from the second second, with a p99 near 60 ms after 6 s. Then a stall from about second 10, with a p99 of up to 12 s, 1,258 abandoned batches and 7% failed turbine panels. Back near 100 ms at second 33, except on one generator |
| Second run, 49 servers killed in seconds 26 to 33 of 48 | 40.0 M/s, no 503, p99 58 to 127 ms, worst 891 ms. 12 of 38,000 panels failed |
| Data check | 51 to 81 s. No mismatch in 18 of the 20 million series, in both runs |

The tenth generator's check failed both times on one machine that had stopped answering, and was later reported lost; why is not known. The run's retry timeout was shorter than one query's timeout, so the check tried no other node.

**The stall.** Six nodes were sampled during it. Their servers used a tenth of a core. Each had three or four failed directory calls, of about 1.5 s each. Later, the metadata group was in term 8, and two thirds of the shards were past their first term.
An ordinary node had 830 connections to peers and was opening 250 more, and 381 of them were inbound. The 3 fleet-wide queries a second pass through the tree, and cannot explain that.

The code can: one answer that the metadata group has no leader marked the directory as down. From then on, a panel of an uncached turbine waited 2.5 s and visited all shards, which dials every node. With 1,000 panels a second and cold caches,
all nodes did so at once, and this network delays first packets by seconds when many nodes send them. That causes more elections. What caused the first one is not known.
The generators started up to 8 s apart, and the stall began about when the last one did. The metadata leader also held an HTTP connection to each of the 983 other nodes, and another member to 586, so a new leader's first dials may prolong an outage.

| Option | Verdict |
|---|---|
| Above 16 nodes, answer 503 until the node has filled its cache from the shards; at this size that starts after 5.5 s of outage | Built, with a unit test. Not run on these machines |
| Send the fallback through the query tree | Still 1,000 fleet-wide queries a second |
| Never fall back | A turbine that is absent from the scan could not be read for the whole outage |

A longer outage still makes every node scan every shard, which opens as many connections. Scanning through the directory's relays would bound that, and is not built.

**A mistake in the method** cost one start. New servers were started while some seeds still ran the previous cluster. They tried to join it, and exited over the differing shard count.

## 48 machines again, and the price of the query throttle

256ea19, on other machines than before, 4.1 M/s with 1,002 dashboards, 40 s per run, each with a clean data check. The first run started on an empty cluster. Ranges span six generators.

| | Write p99 | Turbine panel p99 | Farm panel p99 | Panels refused, of 40,000 | Server cores |
|---|---|---|---|---|---|
| Run 1 | 98 to 348 ms | 130 to 2,249 ms | 385 to 2,787 ms | about 1,000 | 6.4 |
| Run 2 | 77 to 334 ms | 62 to 2,023 ms | 218 to 2,329 ms | about 570 | 5.8 |
| Run 3 | 82 to 307 ms | 123 to 2,238 ms | 254 to 2,257 ms | about 760 | 6.0 |
| f8231c6 with `slowWriteLatency` at 300 ms instead of 100; one run from an empty cluster, no data check | 141 to 574 ms, and one attempt timed out | 279 to 493 ms | 215 to 3,107 ms | 7 | 6.6 |

No panel failed at 4264ea6. The throttle that ended the collapse on 12 machines came after it, and on 48 it acts on the busiest nodes, whose writes pass 100 ms. A higher threshold gives the panels back, and the worst
generator's writes get slower. Writes cannot be repeated and panels can, so 100 ms stays. Neither setting meets the row: the cause under both is a few machines that are full with the megabytes of large farms' answers.

The peak on these machines was 28.7, 29.3 and 29.5 M/s, without a profile. The busiest server used 0.33 of its core and the mean 0.21, so as before the busiest receiving machines set the rate.
