# From 3 to 981 machines

This entry ends with version 0.2.0, whose figures are in docs/scale.md of f3bd1e0; [scale-with-dashboards.md](scale-with-dashboards.md) continues it.
All machines have one core, which also runs the network tunnel. Variants ran at the same time on different
sets of 48 machines, once each, so differences under about 20% in latency may be the machines'. Frame and sync counts do not depend on the machine that much.

The first part ends with version 0.1.0. [Relays and rounds](#relays-and-rounds) and the later sections follow from its open limits.

## The cost per message

48 machines, `fleet` at 4 M/s: each node appended about 500 shard parts a second, and sent 1,150 frames and made 170 syncs for them.
On one node the server used 19% of the core, the machine was 59% busy, and its kernel sent 8,200 TCP segments a second for 1,251 frames, the tunnel's included.
In a profile at saturation, system calls were 32% of the server's samples and `sendFrame` 22%; no function of parsing or encoding had more than 3% by itself.
With `--shard-key farm` the same load took 106 frames and 34 syncs. So the fan-out is the limit, as expected.

## Limits met, and changes

| Variant, 48 machines at 4 M/s | Frames/s | Syncs/s | Server cores | p50, p99 (ms) | Verdict |
|---|---|---|---|---|---|
| Steps of 1 ms, syncs after 2 ms | 1,146 | 173 | 9.4 | 62, 180 | Before |
| A: `TCP_QUICKACK` off before each read | 1,149 | 175 | 9.3 | 50, 143 | Dropped: 1,870 packets a second with and without |
| A, steps 1 ms, syncs 10 ms | 1,060 | 70 | 7.6 | 51, 143 | |
| B: A, steps 4 ms, syncs 8 ms (two runs) | 885; 897 | 78; 84 | 7.8; 7.9 | 50, 140; 49, 130 | Steps adopted |
| A, steps and syncs 8 ms | 836 | 80 | 7.1 | 60, 1,163 | The p99 is unexplained |
| The same, waves of 100 ms that follow no peer | 744 | 81 | 7.4 | 88, 215 | Too slow for a default |
| B, `GOMAXPROCS=2`; 4 | 897; 900 | 84; 83 | 7.9; 7.5 | 44, 110; 42, 107 | 2 adopted |
| B, binary client | 955 | 82 | 7.6 | 45, 134 | No gain |
| `--shard-key farm`, 1 ms steps | 106 | 34 | 3.6 | 17, 87 | The user's choice |

1. **Waves do not coincide on many nodes.** A leader sees a steady stream, and 1 ms steps batch little. A step now waits 0.2 ms per peer with writes in flight,
   between 1 ms and a sixth of `--batch-delay`. Up to six nodes that is the old 1 ms. Alone, 4 ms steps saved 16% of the server's CPU.
2. **One processor.** With `GOMAXPROCS=1`, frames wait until a flush or a sync is preempted. The server now uses at least 2. Alone: p99 from 130 to 110 ms.
3. **One zone led every shard.** On 360 machines all leader loads tie, and the first replica won. Ties now go to the zone with the fewest leaders: 40, 40, 40.
   Rotating the tie by shard number was tried first, and unbalanced 1,000 shards on 1,000 nodes.

Peak throughput did not gain from the first two changes. 3 machines: 2.25 and 2.55 M/s before, 2.22 to 2.36 after. 12 machines: 6.86 before (one cluster),
6.19 with 4 ms steps and variant A, 5.45 to 5.98 after. 48 machines: 13.4 before, 13.2 after. The 12-machine figure may be a real loss; the runs used
different machines and other commits lay between them, and no paired run was made.

## Limits of version 0.1.0

**Linearity.** At saturation each of 48 nodes sends 1,700 to 2,000 frames a second, nearly one per shard part. `--batch-delay 100ms` gave 17.0 M/s and 250 ms gave 16.9.
Routing through relays was estimated and not built: for 120 leaders it saves less than half of the frames, and adds two hops and a wave.

**p99 on 360 machines.** A batch waits for the slowest of its leaders. The median leader's machine was 51% idle and the worst 11%, with 22% steal.
Sending clients only to followers lowered the p50 from about 50 to 30 ms and a typical second's p99 to about 80 ms. Stalls of 400 to 900 ms, seen by all generators at once
and without an election, put that run's p99 above 500 ms. Their cause was not found. The binary client was worse at this size: p50 63 to 84 ms, p99 0.3 to 7 s. It was not profiled.

**Retries after a lost majority.** A retried batch sends all of its parts again, although only one failed. 2 shards of 120 without a majority caused up to 6,400 refused
attempts a second, against 1,230 batches a second of normal load.

**Reads after the loss of a zone.** The data check took about 68 s instead of 8 s, and ended only after the zone had returned. Not investigated; stale cached leaders are a guess.

**Collapse on 981 machines.** From a cold start at 10 M/s, a node sent 2,000 to 3,000 frames a second while it appended 24 to 73 parts. A dozen machines lost network links.
The frames were not classified, but the code explains the ratio:

- A node does not know a shard's leader at first, and asks all three replicas, every 50 ms until one answers. That opens up to 980 connections per node at once.
- A write that is 200 ms old asks all three replicas of each waiting part again, every 100 ms. On 3 nodes these queries share two frames. On 981 each is a frame
  and so is its answer: a slow part costs 60 frames a second, where a fast one costs 2 in all.
- A dial fails after 1 s and a connection after 2 s without an acknowledgment. Each failure forgets the peer's leaderships, which starts more queries.

So latency above 200 ms sustains itself. To try next: send the first proposal to the preferred leader without asking, back off the queries of each shard exponentially,
and limit the query frames per node and tick. None of this was built, and the run was not repeated, since the machines' network had not recovered in the time available.

**Idle CPU.** 2.2% of a core on the median of 979 nodes, shortly after formation. Not profiled.

## Wrong guesses up to version 0.1.0

- That suppressing TCP acknowledgments would save a quarter of the packets. It saved none.
- That the binary client avoids the fan-out. It still sends a request to each leader.
- That 981 machines at 40 M/s would behave like 48 at 4 M/s, because both have about 500 parts per node and second. That ignores the cold start and the leader queries.
  The rehearsal on 360 machines began at 4 M/s, had p99s of 3 s in its first seconds, and recovered; that should have been the warning.
- That the generator's concurrency could be raised freely to find the peak: 24 batches per machine gave 10 to 27% less than 8, with thousands of 503s.

## Relays and rounds

The variants of a table ran one after another on the same machines, once each, for 14 s after 8 s of warm-up.

**Profile before.** 48 machines in a closed loop: each node sent 1,150 to 2,100 frames and 1,750 to 3,400 packets a second. The server had 17 to 26% of the core, the kernel
32 to 44% (with the tunnel), steal up to 34%. Idle time ranged from 1 to 43%, and every write waits for the slowest machine.

**Options, by arithmetic.** A link carries at most one frame per interval, so relaying pays only where a link has more than one part per interval.

| Design | Peers of 48; of 981 | Verdict |
|---|---|---|
| Direct | 47; 980 | Before |
| Square grid | 12; 60 | Not built. At 981 nodes and 40 M/s a link has 16 parts a second, so two hops double the frames unless each waits about 100 ms |
| Cube | 8; 27 | Not built, for the same reason, with six waits per write |
| One relay per replica set | 17; 328 | Built. Placement already forms sets of three, and their members exchange frames anyway, so the second hop adds no frame |
| UDP, to avoid TCP acknowledgments | | Not built: it needs its own retransmission and encryption |

| 48 machines, closed loop | Readings/s | Frames/s on two nodes |
|---|---|---|
| 30,000 turbines, 384 batches in flight, before | 11.1 M | 1,562; 1,423 |
| Rounds alone (2.5 ms per peer) | 13.9 M | 1,409; 1,375 |
| Relays alone | 13.6 M | 1,193; 1,486 |
| Both | 16.8 M | 867; 960 |
| Both, steps of 8 ms, 480 in flight | 17.8 M | 717; 813 |
| Both, rounds of at most 25 ms, 600 in flight | 17.9 M | 862 |
| 120,000 turbines, 384 in flight, neither | 9.7 M | 1,525 |
| 120,000 turbines, 600 in flight, both | 22.6 M | 777 |
| The same with steps of 8 ms | 21.6 M | 706 |

On two sets of 12 machines, 7 ms per peer with steps of 4 ms gave 7.21 and 6.72 M/s, against 6.79 and 6.13 with 2.5 ms and default steps. 5 ms was chosen between them.

**What limits 48 machines now.** With 30,000 turbines most machines are 25 to 55% idle. A farm stays with one node, so nodes received 7 to 51 MB/s, and the busiest (9% idle,
20% steal) stalled its generator. A second generator had only about 61 of its 160 batches in flight; probably its corrections waited for their originals. A larger fleet
removes both effects, which is why a row with one was measured too. The floor for 30,000 turbines is that busiest node: three saturated machines each received about 33 MB/s, replication included.

**Ordering.** A direct frame can overtake a relayed one. Dropping all overtaken proposals, as before, would lose writes at each change of path. Now only a resend on another path
supersedes a frame, and the leader answers such proposals as uncertain, so that they are resent.

**Costs.** A follower that relays is now on the path of some writes. Its failure makes them uncertain, like a leader's. On 360 machines with stalls of 900 ms, 10 `tidy` attempts got 503;
the two kinds of message that were seen were a timeout, and a resend without a batch ID whose part of the log was already compacted.

## The collapse, and a second one

1. **Leader queries** now have a budget of 240 new frames a second per node. The first query for a shard goes to one node, and a leader that has just answered is not suspected.
   First dials are paced at 100 a second. These were not measured alone. The 981 machines now recover once the load drops.
2. **Formation failed on 360 machines** after recovering replicas began to confirm their placement with the metadata group. In two of three starts no write succeeded; in one of those,
   some nodes had also started minutes late. There, two metadata nodes sent 4,200 and 6,300 frames a second with no idle time: all nodes asked them for their leader every 50 ms. A budget per sender does not bound what
   one receiver gets. The interval now doubles up to a tick per 10 nodes, and the confirmations are spread over 10 ms per node. All six later starts of 360 and 981 machines formed.

## The p99 on 360 machines

A build logged every sync, hold of the replicas' lock and timer delay above 40 ms. `fleet` at 10.2 M/s, seven generators unless stated:

| Variant | p50 (ms) | p99 (ms) |
|---|---|---|
| Relays, no huge pages; two runs | 45 to 50; 39 to 46 | 334 to 353; 239 to 272 |
| The same cluster after killing one machine | 36 to 40 | 89 to 95 on five generators, 153 and 161 on two |
| The same, `tidy` | 43 to 52 | 97 to 116 |
| New cluster with that machine, huge pages, steps of 1 ms | 37 to 41 | 132 to 161, one not recorded |
| Slow syncs move leadership, steps of 2 ms, 18 servers killed | 31 to 38 | 111 to 157; worst 909 |
| Other machines, commit c345b1e, five generators, 18 servers killed | 35 to 40 | 380 to 508; worst 1,555 |

- **One machine set the p99.** It led a shard, had 217 of the 883 logged stalls, with syncs of up to 207 ms, and as much steal as system time. A leader cannot commit before its own sync. The rule
  for slow leaders began at 250 ms. Now 8 syncs of about 50 ms within 8 s move the leadership of a node with few replicas. Its gain alone was not measured.
- **First touches of memory.** On 12 machines, populating one huge page often took 20 to 60 ms, in bursts while the heap grew. Turning huge pages off did not help on 360.
- **The stalls of 400 to 900 ms** came back when 2 million new series were created, and were not seen in a steady state. That the two effects above caused the earlier ones is a guess.
- **The floor.** 1% of `fleet` batches have 65,000 to 159,000 readings, 1.5 MB of text or more, which one core must receive through the tunnel and parse. A batch of 100 turbines costs its node
  about 70 frames out and 70 in; at the 120 µs of one send that is 17 ms before any waiting. Steps of 1 to 4 ms hardly changed the p50.
- **The last row** had two seconds with a p99 above 1 s after the kill, and 70 to 140 ms in most others. The cause was not found. The users of a dead relay dial its leader for the first time,
  which this network delays. Falling back to another relay would need a new connection too.

## 981 machines again

| Load, default key, 300,000 turbines | Acknowledged | Machines with failed network links |
|---|---|---|
| 8 M/s from a cold start | 1.6 M/s | 12 |
| Then 4 M/s | 3.3 M/s, p50 39 to 48 ms; p99 140 ms to 3.8 s | 7 |
| Then 15 M/s | 4.2 M/s, after 12 s in which a typical second's p99 was about 200 ms | |
| Then 41 M/s | 2.3 M/s | 44 |
| New cluster with `--shard-key farm`, 42 M/s from a cold start | 41.4 M/s | None at the end |

At 41 M/s, nine sampled servers used 10 to 20% of their core, and sent 840 to 1,350 frames a second over 420 to 630 descriptors. So the servers were not saturated; the tunnels
of some machines stopped carrying packets, and most batches have a part for one of those. Whether the packet rate or the number of links breaks them is not known. The floor for this design is
about 500 parts per node and second, nearly each a frame in each direction. Only a key that keeps a farm together, or waits of about 100 ms per hop in a grid, gets below it.

## Idle CPU

Server process, five nodes of a cluster with as many shards as nodes, 15 s:

| Variant | Share of a core | Thread wake-ups a second |
|---|---|---|
| Before | 1.9 to 2.7% | 434 to 528 |
| An idle node runs four ticks at once, every 100 ms | 1.6 to 2.3% | 293 to 378 |
| And the heap is polled every 500 ms instead of 50 | 1.3 to 1.7% | 234 to 327 |

Other commits lay between the rows, among them one that slows the runtime's monitor thread. The minimum of 4 processors, up from 2, anticipates that commit's effect on blocking calls, and was not measured alone.

## Wrong guesses since

- That a grid would help at every size. It helps only with dense traffic.
- That bounded queries and a third of the connections would let 981 machines carry the default key.
- That 48 machines at their peak were saturated. Most were not.
- That the data check would take seconds. Its queries go directly to leaders, over connections that writes no longer open, and took 63 s on 360 machines. Time limits of the runs cut off most checks.
