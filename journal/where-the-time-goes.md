# Where the time goes on 360 machines

[five-hundred-machines.md](five-hundred-machines.md) has the table after the changes that this one led to.

## Questions

This version had run on at most 12 machines. One machine cannot show what separate networks, disks and slow hosts do to the tail.

1. Do 48 one-core machines meet their targets, and is anything broken that a larger run would only repeat?
2. On 360, where does the time of the main job go, in each phase? At which load does it break, and why?
3. Do 48 machines keep every reading through 20 minutes of bursts, faults and tiering?
4. Only if those are sound: do about 1,000 machines form within a minute, and start without a stall?
5. On 48 machines, what do the batch delay, plain dashboard clients and 30 ms between zones cost?
6. Do shards grow from 120 to 240 on separate machines without a failed request, and do the rows for 12 machines and for the peak still hold?
7. On one otherwise idle machine, how does the efficiency of 24 nodes compare with that of 3?

## The table

One run of f94a75f2 at full size: 360 empty one-core machines, 120 shards, `fleet`, 1,000 gzip dashboards, 15 generators. The load is 4.1 M readings/s, and 10.2 M/s from second 60 to 150.
At second 100, nine machines of one zone lose power and nine servers are killed. They restart at second 160, and the load ends at 190. **No batch failed, and the check found no mismatch in 1.29 billion readings.**

The load is an open loop, so a phase cannot end before its schedule. What can be late is the last acknowledgment, which the rows with "after" give for each of the 270 nodes that have gateways.
Machine time is the mean of the running machines, in percent of one core.

| Phase | Took | Limit, and how it was counted | 50%; 90%; last machine | Write p50; p99, ms | Turbine; farm panel p50 and p99, ms | Machine time: computing; server's system calls; network; disk; stolen; idle | Idle machines wait for | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Forming | 16.1 s | 0.4 s: a process start, 1,080 calls of the first seed at 120 µs, ten round trips | Member 3.5; 4.1; 4.7 s. Its replica has a leader 11.5; 13.5; 13.5. Ready 14.1; 15.2; 16.1 | | | 2.2; 1.8; 7.5; 0.1; 5.1; 83 | The metadata leader, with which every replica confirms its placement | Waiting for others. Controllers started at 6.3, 8.2 and 11.3 s, on machines that were 50 to 69% busy. `/ready` then dials 120 leaders |
| Creating 2 million series, seconds 0 to 5 | 5.0 s | 4.9 s: the last node's first batch is due then | 90% of its series at 2; 4; 5 s | 16.6; 487 | 60 and 452; 76 and 506 | 2.4; 3.3; 9.5; 0.6; 6.8; 77 | The directory: 429 of the 555 ms of the slowest 1% of the writes | The schedule. All of the slowest 1% were due in the first second |
| 4 M/s, seconds 20 to 60 | 40.04 s | 40.01 s. A write: 7.8 ms, and 27 ms at the p99 size (below) | 0; 0; 37 ms after | 13.9; 73 | 10 and 45; 18 and 83 | 1.9; 0.8; 6.8; 0.4; 6.0; 84 | Requests | A slower machine: one with 34% steal time received 22% of the slowest 1% |
| Burst to 10 M/s, held for 90 s, and its drain | 90.07 s | 90.01 s; the same | 0; 0; 74 ms after. No backlog forms | 13.0; 85 | 10 and 52; 18 and 152 | 2.3; 1.2; 7.2; 0.5; 5.8; 83 | Requests | More work and slower machines: 69% of the slowest 1% have over 1 MB, against 5% of all. 67% come from or go to one of 7 machines with over 25% steal time, against 5% |
| 5% fail, seconds 100 to 110 | 5.2 s | 0.02 s: a reset, a vote and a retry, at a round trip each, and a write | The six shards that lost their leader had acknowledged the first half second's writes after 0.6; 0.7; 0.7 s. The 15 nodes that took over gateways: 0.6; 5.2; 5.2 s | 13.7; 98 | 11 and 137; 21 and 241 | 2.4; 1.3; 7.6; 0.5; 5.9; 82 | Requests | The fault: two uploads to machines that lost power got no reset, and waited for the client's timeout of 5 s. No attempt at a surviving node took over 317 ms |
| The 18 return, after 60 s | 1.7 s | 0.3 s: a process start, and up to 8 MB at 116 MB/s | Current after 0.8; 1.6; 1.7 s, sampled each second | 12.3; 74 | 10 and 41; 17 and 101 | 1.9; 0.9; 5.9; 0.2; 5.3; 86 | Requests | Within the sampling period |
| Data check | 16.7 s | 2 to 4 s: the busy time of generators without steal time, which recompute every reading | Generators: 6.0; 11.2; 16.7 s | | | 3.0; 1.2; 7.1; 0.0; 6.4; 82 | The generators | More work on slower machines: the last two had 1.5 times the mean series, and 51 and 33% steal time |
| All of it | 222.8 s | 193 s | | 13.1; 82 after second 20 | 10 and 48; 18 and 123 | 2.1; 1.0; 6.8; 0.4; 5.8; 84 | | |

The total omits 16 s between the last ready node and the start of the load, which was fixed beforehand. 17 of 190,950 panels failed, all of them sent to a dead node within 1.4 s of the fault.

**The limit of a write** is three round trips of 2 ms (client, leader, follower), one sync of 1 ms, the upload and the parse. The median body has 93 kB, which adds 0.8 ms. The p99 body has 2 MB: 17 ms at the median 116 MB/s of such bodies, and 3 ms.
So the median is at 1.7 times its limit, and the p99 at 3.1 times. Mean milliseconds at 10 M/s:

| Writes | Client and retries | Network to the node and back | Receiving the body | Parsing and routing | Admission | Commit | Total |
|---|---|---|---|---|---|---|---|
| The fastest 90% | 0.8 | 4.2 | 1.3 | 0.2 | 0.0 | 7.1 | 13.6 |
| The slowest 1% | 39 | 21 | 61 | 10 | 0.1 | 40 | 171 |

**The server's CPU time** at 10 M/s, from profiles of 90 nodes: the scheduler and polling 21%, replication 18%, queries 14%, sockets 10%, flushes 6%, the WAL 6%, first touches of memory and the rest 6%, parsing and routing 4%, HTTP 2%.
The sampler's scrapes and the profiler take 11%. Runnable server threads waited 4.7% of the time for the core, and the disk was busy for 1.8%. In the first 10 s, first touches of the heap take 32%.

### Method

A sampler on each machine read `/proc/stat`, `/proc/pressure`, `/proc/diskstats`, `/proc/net`, the server's `schedstat` and `/metrics` every second. "Network" is all CPU time outside the server: the tunnel, the kernel's interrupts and the sampler.
It is 5.6% even on an idle cluster. "Disk" is I/O wait. A temporary patch, which is not committed, returned five timestamps of each write in a header and made `bench` log every request.
So percentiles are over all requests, and not per generator as in earlier entries. Readiness was probed on every eighth node. docs/scale.md has the commands.

## Pushing until it breaks

The same machines and build, one run each, from empty directories. Every data check passed, and no batch failed.

| Fleet, load | Acknowledged, M/s | Write p50; p99, ms | Panels failed | Busy: mean; highest | What limits it |
|---|---|---|---|---|---|
| 30,000 turbines, 25 M/s | 24.8 | 18; 87 | None | 26%; 75% | |
| Then 75 M/s for 15 s | 68.7 | 28; 5,700 | None | 35%; 91% | The gateways of the largest farms |
| 300,000 turbines, 41 M/s, the first 15 s | 39.6 | 32; 2,734, worst 4,503 | 2 | 37%; 94% | The metadata leader |
| Seconds 15 to 35 | 40.2 | 29; 146 | None, but a p99 of 1 s | 33%; 91% | The metadata leader |
| Then 100 M/s for 15 s | 98.3 | 34; 294 | 0.5%, and 10 of 24 fleet means | 49%; 100% | The slowest machines |
| Then 41 M/s | 40.5 | 30; 117 | 0.2%, and 12 of 53 fleet means | 32%; 94% | The slowest machines |

- **One gateway is one stream to one node.** At 75 M/s, the writes of 14 of 270 nodes fell over 1 s behind. The worst was offered 102 MB/s and received 44 MB/s, and its backlog ended 18 s after the burst; 90% of the nodes had none after 0.1 s.
  Its requests took 70 ms once sent. The rest was spent in the generator, which sends a correction only after its original's answer. Seven such nodes were 50 to 85% busy, and none received over 70 MB/s.
- **All new turbines pass one core.** With 300,000 of them, the metadata leader's machine was 98% busy for 3 s, and the slowest 1% of the writes spent 2.4 of their 3.0 s waiting for routes. 42 batches were retried.
- **So do the routes for panels.** Each relay then fetches all routes, 8,192 per call. In seconds 15 to 25 the leader's machine was 86% busy and the median node's call took 175 ms; ten seconds later, 18 ms. This ends once the caches are full, and returns after a restart.
- **A fleet-wide query needs the slowest machine.** Two machines were 100% busy in the burst, with a quarter of their time stolen, and refused the parts of other nodes' queries. Flushes and merges were 34% of the servers' CPU time.

## Harder faults

The same machines at 10.2 M/s, in one run. A batch was abandoned after 8 s. The data check passed.

| Fault | Effect |
|---|---|
| 18 machines, the metadata leader among them, are cut off silently for 25 s, also from the clients | A write at another node took at most 1.8 s. 295 batches were retried, nearly all after the client's 5 s timeout at a cut node, and 7 whose next URL was cut off too were abandoned. The write p99 was under 100 ms after 10 s. Panels sent to those nodes hung until the end; 16 failed. The median fleet mean took 1.25 s instead of 0.12 |
| 2 of 120 shards have no majority; seconds 2 to 20 | 97.5% of the batches, 97.9% of the turbine panels, 94.5% of the farm panels and no fleet mean succeed. Their p50 is unchanged (13.8, 10.2 and 18.8 ms). Their p99 is 162, 87 and 184 ms, against 77, 67 and 131 before. Retries move those farms from node to node: 16 new connections per machine and second, against 2 |

## 48 machines

Seconds 15 to 50 are at 4.1 M/s, and 50 to 65 at 10 M/s. The first run is of f94a75f2 on other machines, with 45 s at 4.1 M/s. The others are of 55b18b5d, in this order.

| Run | Write p50; p99, ms | Turbine; farm p99 | Cores | Syncs per node and second | Highest steal time | Burst: write p50; p99 | Cores | Syncs |
|---|---|---|---|---|---|---|---|---|
| Default | 23; 115 | 65; 145 | 4.73 | 45 | 44% | 35; 203 | 6.36 | 75 |
| Default | 20; 75 | 34; 97 | 4.11 | 44 | 30% | 26; 74 | 5.63 | 80 |
| `--batch-delay 0` | 11; 71 | 44; 117 | 4.15 | 51 | 25% | 11; 92 | 5.87 | 119 |
| Default | 19; 86 | 70; 154 | 4.20 | 43 | 53% | 27; 138 | 5.76 | 80 |
| `--batch-delay 0` | 10; 72 | 49; 114 | 4.12 | 50 | 43% | 9; 70 | 5.66 | 118 |
| Default | 15; 111 | 91; 214 | 4.16 | 45 | 51% | 27; 88 | 5.59 | 83 |
| `--batch-delay 0` | 9; 38 | 21; 46 | 4.00 | 51 | 12% | 10; 54 | 5.77 | 120 |
| Plain dashboards | 15; 79 | 53; 1,173 | 4.32 | 47 | 13% | 28; 240 | 5.95 | 78 |

**The batch delay buys nothing at this density.** It saves 13% of the syncs and no measurable CPU time, or a third and 2% in the burst, and doubles the median. The runs without it also had less steal time, so their p99s prove less.
By `batching/policy.go`, a node holds writes from 80 syncs a second on, until it falls below 24. A set of three gets about 50 writes a second, so any spike starts the holding, and nothing ends it.
That fits the median of the long run, which was 18 ms before its first burst and 25 or more in most periods after it, and of the runs that added shards: 18 to 21 ms before, and 29 to 32 after. The mode itself was not sampled.

The server's profile at 4.1 M/s: queries 28%, replication 16%, the scheduler 13%, sockets 11%, flushes 10%, the WAL 6%, the sampler's scrapes and the profiler 5%, parsing 3%.
In the second run, 851 panels were refused in the first 5 s. The metadata leader's machine was 93% busy with 44% steal time, and a directory call took 54 ms on average.

| Other run | Result |
|---|---|
| Zones 30 ms apart | Write p50 72 ms and p99 170 ms; 6 elections. 126 panels were refused, a third by one machine with up to 75% steal time, and 3,643 in the warm-up. An earlier run had no election, and a p99 of 128 to 173 ms on the five generators whose summaries survive |
| 120 shards grow to 240, first run | 2.1 s. From 2 s after its end, 212 panels were refused and a write took 1.8 s, while one server had 67% steal time |
| Second; third | 2.8; 2.1 s, and no failed request. The slowest write took 1.5; 0.6 s. In the second, a generator had 69% steal time, and receiving bodies was the largest part of the slowest 1% |
| 12 machines with gzip, as in [twelve-machines.md](twelve-machines.md) | A write p99 of 255 ms, 441 on the worst generator, and 91.7% of the panels. Steal time was at most 21%. In the burst one machine was 99% busy, and commits took 538 of the 680 ms of the slowest 1% |

## 20 minutes with faults and tiering

55b18b5d, with unpatched servers on 48 machines. docs/scale.md has the effect of each fault. Bursts fill the last 15 s of every 120. Tiering had `--after 2m --grace 10m`, and left 3.8 GiB in 1,116 objects.
The check compared 2,025,346 series, 30 million single readings and 1,820 dashboard answers in 36 s. `verify` took 39 s. No server crashed. 26,505 of 1,202,402 panels failed:

| Second | Event | Panels failed in seconds | With |
|---|---|---|---|
| 0 | Start | 3 to 7 | Overloaded |
| 75; 110; 620 | A kill; a power loss in a burst; a power loss and an emptied disk | The first second of each | Connection refused |
| 180 to 240 | A pause | From 180, after 30 s each | The client's timeout |
| 290 to 310 | A zone loses power | 290 to 295 | Connection refused; overloaded |
| 410 to 440 | A zone is cut off from all | 411 to 454 | 725 timeouts. Then overloaded, once the blocked dashboards sent their backlog |
| 465 to 480; 945 to 960 | Bursts during or just after a `tiering run` | 475 to 479; 952 to 957 | Overloaded, with several machines at 100% |
| 515 to 545 | The object store is paused | 515 to 540 | It sent nothing for 2 s. 3% of the sensor hours failed |
| 686 to 716 | Most peers do not hear one node | 687 to 717 | No leader, on that node |
| 756 to 776 | Two nodes of one set lose power | 756 to 783 | No leader; overloaded |
| 820 to 840 | A pause | None | |
| 896 to 926 | A zone is cut off from the other nodes | 896 to 928 | No leader, in that zone |
| 990 to 995 | All nodes lose power | 991 to 1,007 | Connection refused; starting; overloaded |

No shard had enough data for an upload of its own accord, so `tiering run` was called six times. Three calls took 99 to 117 s, and three were ended after 120 s, each with a fault of nodes in that time.
During the last, the servers wrote 112 MB/s of rollups beside 12 MB/s of flushes, on 25 cores; a minute before, they used 4.8. The run [followed the segments that became due meanwhile](bugs/tiering-run-follows-new-segments.md), and each took an update of all series' rollups.

## Not run: 1,000 machines

Starting 375 machines took 345 s, and 54 took about 60. At that slope, 1,000 need 15 minutes, and one short run about 390 core-hours, where 330 remained of the budget.
The 300,000 turbines on 360 machines are that row's load, but show nothing about its formation, connections or faults. [scale-with-dashboards.md](scale-with-dashboards.md) has the run of 0.3.0 on 984.

## What stands in the way

Nothing was changed in the product. The machines mostly wait for requests, and no cause was both local and safe to change before the release.

| Obstacle | Measurement | Option, not built |
|---|---|---|
| A large body on a machine whose core is withheld | 76% of the slowest 1% are large or touch one of 7 slow machines. Receiving is their largest part | Clients that compress or split their batches, or leave a slow node. The server cannot move a stock client |
| The metadata leader serves all routes | The two bullets above | Cache encoded pages of the prefetch, or serve them from followers. Both touch the epochs that keep routes correct |
| The batch delay stays on at 50 writes a second | A median of 15 to 20 ms against 9 to 11, for the same CPU time | End the holding once a period has fewer than two writes. Every write passes that policy, and its trials have failed silently before ([batching.md](batching.md)) |
| Formation waits for a stable metadata leader | 7 s from the last member to the last controller; three controllers in each of three starts, and more in the fourth, which had faults | Skip the confirmation of the placement in a cluster's first term. It guards against old disks, so it needs the simulation |

## Mistakes

- The generators' logs of six runs on 48 machines were not copied before the machines were returned. Their peak rates survive in the printed summaries and the servers' counters.
- A run of 12 machines with plain dashboards was stopped before its end, and is not counted.
- Four servers of one run were still up when the next began, so 356 empty nodes joined the old cluster. They refused to serve, as they should. Both runs were repeated.
- The gauge of followers that are behind seemed to stay at 1 for 53 s after the restart. That was one last sample, taken while the servers were being stopped.
