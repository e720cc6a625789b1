# Where the tail comes from on one-core machines

Version 0.3.0 missed every latency target on 48 one-core machines ([scale-with-dashboards.md](scale-with-dashboards.md)), and the causes were guesses: a connection per exchange, cold directory caches,
pages that cross the network twice, the batch delay. This entry measures them.

Unless stated: 18 one-core machines with 3/8 of the 48-machine load (11,250 turbines, 45 shards, 1.54 M readings/s, 375 dashboards), an empty cluster, 15 to 20 s after 8 to 14 s of warm-up.
Three numbers with slashes are the three generators, which have 6 nodes each and farms of their own.

**The noise exceeds most effects.** The same build gave a turbine panel p99 of 64/82/47 and of 464/978/342 ms within two minutes. In the first run the busiest machine was 50% busy, and in the second 80%, with the same traffic.
So a change counts here only if it shows in many runs, or in a counter.

## What a machine does

| Per machine, mean | Without dashboards | With |
|---|---|---|
| Busy, the tunnel and steal included | 18% | 37% |
| Of that, the server | 6% | 12% |
| Received; sent, MB/s | 3.5; 1.1 | 4.5; 20 |
| Packets sent per second | 240 | 750 |
| Frames; syncs per second | 128; 42 | 127; 42, before read confirmations moved into frames |

- **Three quarters of all bytes are the JSON of farm panels,** about 3.5 MB each. The pages between nodes are 1 MB/s per machine, so crossing the network twice adds 5%.
- **A round trip between two machines takes 3 ms.** A turbine panel needs three, to the coordinator, the replica and the confirming peer, and its median is 8 to 10 ms.
- **Machines differ by a factor of 3.** For 24 to 31 MB/s one was 28% busy and another 86%, with 22% steal. On the latter, a process that slept for 10 ms woke 18 ms late at the p90, and `/health` had a p99 of 81 ms.
  Every request that it receives, serves or confirms inherits that, which is about 15% of them on 18 machines and 6% on 48.

## The floor of the write p99 is the upload

A temporary build timed the phases of each write, without dashboards. Milliseconds, p50/p90/p99:

| Mean body | Share of the batches | Receiving it | Parsing | Batch delay and commit |
|---|---|---|---|---|
| 22 kB | 36% | 0/1/2 | 0/0/0 | 6/31/42 |
| 344 kB | 18% | 5/8/15 | 1/1/5 | 9/27/44 |
| 937 kB | 8% | 17/37/40 | 1/2/4 | 14/37/46 |
| 2.2 MB | 3.5% | 38/102/144 | 3/5/10 | 14/22/44 |

The p99 of all writes is about the p70 of the last row. Its upload is one read into a buffer, at 35 to 55 MB/s from two generators and 300 MB/s from the third. The largest body, 4.2 MB, took 79 to 189 ms.
Receive buffers of 4 MB changed nothing (37/83/122). So on this network a generator with such a farm misses 100 ms before the server has seen the last byte: its p99 was 106 to 195 ms without any dashboard.

The same holds for the farm panel. The largest answers are over 10 MB, and a slow machine sends about 40 MB/s when it is full. Only fewer bytes would help. Answers are now compressed for clients that accept gzip, and the benchmark's client does not.

## Options

| Change | Result | Verdict |
|---|---|---|
| Send 8,192 further routes with each read's lookup | Directory calls per node and second in the measured period: 0.03, where 0.3.0 made 19 on 24 local nodes | Kept |
| A send buffer of 256 KiB for all clients | Turbine p99 46/60/32, 42/62/40, 64/79/43, 76/80/65, 69/115/84, against 121/84/52, 93/106/56, 160/599/73, 150/290/92. Retransmissions fall from 4 to 1.3 a second. The farm panel's p50 rises by half, and the server's CPU time by 6% | Gains |
| The same, only once a connection's round trips show a queue | 3 to 12 connections per busy node, and none on the three fastest. 103/108/91 and 539/568/558, against 464/978/342 and 64/82/47: lost in the noise | Kept, because it costs nothing where there is no queue |
| A send buffer of 1 MiB | 83/160/59 | Too large |
| CUBIC instead of the machines' BBR, for clients, peers or both; pacing at 40 MB/s | Within the noise | Dropped |
| Leave a replica after a slow answer (70c55d6, reverted) | After 25 ms: 129/154/96 and 67/87/63, against 207/144/67 and 82/66/35. After 60 ms, with one node paused for 45 ms of every 100: 50/62/56 and 59/64/62, against 54/67/55 and 59/59/51 | Dropped: the slow node still confirms the reads of the shards that it leads |
| Hand over leadership after 8 ticks in 8 s that are 10 ms late | The two best runs of the series. But the logs show that the rule fired only in the first second, and that leadership was back before the measurement | Dropped; nearly kept for the wrong reason |
| At least 8 queries of other nodes in flight per core, instead of 2 | 56/55/59 and 93/107/98 with the paused node | Dropped |
| Multiplex exchanges on one connection | Not built. A node makes about 40 exchanges a second with 15 or more peers, so no two would share a packet, and pooled connections are rarely dialed. Read confirmations, which did share peers, moved into frames | |

On loopback the adaptive send buffer was set on 98 to 137 connections per node while the machine was overloaded, because a busy client also delays acknowledgments. It is therefore limited to remote clients of nodes with one or two cores.

**Readings per CPU second** stayed at 0.61 to 0.76 million in all variants, and are 1.4 million without dashboards. The profile is flat. System calls are 30% of it: frames 9%, WAL writes 8%, answers 5%, reads 5%. Executing queries is 17%, printing them 8%,
the scheduler 9% and parsing 3%. A set of three nodes gets 1.3 writes per batch delay, so there is nothing to batch: each costs about seven frames and three syncs.

## An empty cluster at three times the load

12 machines, 4.1 M/s. The steady state without dashboards leaves them half idle, but the first seconds do not: until a node has learned a source's IDs its rows carry names, and are 70 to 90% of the text instead of 14%.
Slow commits delay the IDs, so more rows carry names.

| Without dashboards, first 9 s, two runs each | p99 | Sent, MB/s | 503s | Backlog gone after |
|---|---|---|---|---|
| Before | 3.3 to 5.7; 2.2 to 2.6 s | 8.7; 7.8 | 76; 4 | 9; 6 s |
| Frames compressed with S2 if a 12 KiB sample halves | 1.0 to 1.4; 1.3 to 1.8 s | 4.3; 4.3 | 0; 0 | 4; 4 s |

Frames of names shrink by a factor of 7, and those of `narrow` by 3.8 at all times. Frames of `tidy`, `fleet` and `vibration` with IDs are left alone. Sampling each of them cost 1.4% of the CPU time, so a peer's failed samples now back off to one in 16.
A third of the remaining CPU time in these seconds is the first touch of memory.

With 1,000 dashboards the answers alone would need twice these machines. The tunnels then queue for seconds, peer connections time out, and shards lose their leaders. One run each, the first 23 to 25 s:

| Build | Acknowledged, M/s | Abandoned batches |
|---|---|---|
| 0.3.0, which refuses 98% of the panels | 2.7 | 1,331 |
| Query limits by queueing delay alone ([queueing-delay.md](queueing-delay.md)) | 0.2 | 7,643 |
| And compressed frames, and refused bodies that are not received | 2.2; 1.9 | 1,684; 1,451 |
| And no leader query while frames arrive from the leader's node | 2.6; 2.5; 1.7 | 918; 1,112; 2,144 |
| And 4 queries a second while 50%; 20%; 5% of the writes take over 500 ms | 2.7; 2.8; 3.5 | 1,111; 981; 283 |

Every write that waited 200 ms had asked all three replicas who leads, so a congested node sent 670 frames a second for 51 entries. It now sends 510 to 540. In a closed loop on 18 machines the change gave 11.7 against 11.0 M/s, once.

## Peak ingest

In a closed loop, 3 machines acknowledged 3.1 M/s and 18 machines 10.9 to 11.7, which is 58 to 62% of linear. The three were 65 to 82% busy, and each received 39 to 45 MB/s. Of the 18, the busiest were 93 to 97% busy and the mean 64%.
They received 12 to 47 MB/s: a gateway stays with one node, and farms differ by a factor of 1,000. Text is about 70% of what a node receives, so moving leaders or replicas cannot even that out. The client would have to.

## A backlog on separate machines

[shard-assignment.md](shard-assignment.md) found that a farm's backlog drains half as fast with the directory as with the hash of `farm`. On 9 one-core machines, alternately, it drained at 3.3 and 3.8 M readings/s with the directory, and at 3.5 and 3.5 with the hash.
On one shared machine, a repeat gave the directory the lead by as much. The difference was that machine's load.

## Shards without a majority

A query of such a shard waited 6 s, and held its dashboard meanwhile. After the first one, a node now fails them within 20 ms, until a leader answers.
With 3 of 18 shards down, 40% of the readings failed. The median write of the three generators went from 13 to 28 ms to 22 to 44, and stayed there. It rises because the retries make the nodes busy enough to use the batch delay.
Failed writes are still held until their timeout: a quick refusal would only bring the same megabytes back sooner.

## 48 machines, and a regression at the start

de7e26d and 0.3.0 alternately, three runs each. The last section has the figures. No panel was refused, against 1.4 to 2.9%, and a CPU second carried 0.64 to 0.67 million readings, against 0.55 to 0.59.

But the first seconds had become slower, which the runs on 18 machines had hidden in their warm-up. The slowest write of each run, in seconds:

| Build | Slowest write |
|---|---|
| 0.3.0 | 0.8, 0.9, 0.8, 1.0 |
| de7e26d | 2.4, 6.9, 3.4, 7.0 |
| Without compression; the later leader queries; the send buffer; dashboards | 2.0; 2.2; 1.6; 0.6 |
| Without the prefetch of routes | 1.1 |
| No prefetch within 3 s of a lookup for a write | 1.4, 1.9, 5.0 |

The prefetch makes each relay encode every route for each of its nodes while the series are being created, and a relay also leads shards. The delay removes part of the regression. Its three runs had no 503, where two of the three before had some.
In the third, one generator also had a p99 of 743 ms after the warm-up, for an unknown reason. The rest is probably that 0.3.0 refused 1,700 to 1,900 requests in those seconds and de7e26d 110 to 260; that was not tested.
The six runs in the last section are the three of de7e26d and these three.

On 12 machines, a build with the final query trickle acknowledged 4.1 M/s once, and de7e26d 2.6 and 4.1 M/s on other machines. So the collapse is less likely, and not gone.

936 processes on the 54 machines formed in 39 to 46 s, and those of 0.3.0 in 45 to 53 s, once each.

## The figures published with 0.5.0

They are from builds between 0.3.0 and 0.5.0, with plain dashboard clients and no burst. A range spans the runs and the generators.

### Ingest with dashboards

| Machines | M readings/s | Write p50 | Write p99 | Turbine panel p99 | Farm panel p99 | Panels failed | Server cores |
|---|---|---|---|---|---|---|---|
| 48, six runs | 4.0 | 12 to 32 ms | 56 to 743 ms | 50 to 813 ms | 161 to 3,625 ms | None | 6.0 to 6.3 |
| The same machines, 0.3.0, three runs | 3.9 to 4.0 | 15 to 35 ms | 118 to 341 ms | 178 to 2,521 ms | 811 to 3,293 ms | 1.4 to 2.9% | 6.8 to 7.1 |
| 360, 0.3.0 | 10.1 | 11 to 16 ms | 38 to 138 ms | 133 to 169 ms | 242 to 540 ms | | 16.6 |
| 360, 0.3.0, warm, 18 killed | 10.1 | 11 to 13 ms | 41 to 109 ms | 41 to 154 ms | 144 to 378 ms | | 14.5 |
| 984, 0.3.0, warm, 49 killed | 40.0 | 11 to 22 ms | 58 to 127 ms | 250 to 484 ms | 511 to 903 ms | | 43 |

The median generator of the six runs has a p99 of about 140 ms for writes, 105 ms for turbine panels and 810 ms for farm panels.
The largest farms set these tails. Their batches of 2 to 4 MB take 40 to 190 ms to upload, and their panels are over 10 MB of JSON. A client that accepts [gzip](../docs/queries.md#compression), or asks for the [compact format](../docs/queries.md#the-compact-format), gets a tenth of those bytes.

The killed servers are all in one zone, so at most one per shard. On 984 machines the data check covers nine of ten generators. The three runs of 0.3.0 on 48 machines have none.

### Peak ingest

Closed loop with 8 batches in flight per machine, without dashboards or a data check. Linear is the median on 3 machines, times the machine count over 3.

| Machines | M readings/s | Of linear | p99 (ms) |
|---|---|---|---|
| 3, three clusters | 2.5, 3.0, 3.2 | 100% | 145 to 237 |
| 12 | 8.0 | 67% | 606 to 660 |
| 48, three runs | 28.9, 29.3, 29.8 | 60 to 62% | 196 to 388 |

A gateway stays with one node, so the busiest of 48 machines receives 2.3 to 2.6 times the mean. It is full while the mean is two thirds busy.

### Larger failures

48 machines at 4 M/s with dashboards, one run each.

| Fault | Effect |
|---|---|
| A zone is cut off for 17 s | No 503 for a write and no failed batch. Batches sent into the zone wait for the client's 5 s timeout, and the slowest took 7.8 s. The write p99 is back to normal after 11 s. 2% of the panels fail. Those sent into the zone hold their dashboards, so the panels' p99 is 18 to 29 s |
| Two servers of one set are killed, so 8 of 120 shards have no majority | 89% of the batches, 88% of the turbine panels and 80% of the farm panels succeed. For the first 6 s a panel of those shards waits; later ones get 503 at once. The median turbine panel takes 10 to 19 ms |

A fleet-wide query fails while any shard has no majority.
