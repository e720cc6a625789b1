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
