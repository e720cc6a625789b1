# Slow nodes must not lead

Found by the capped catch-up run: three separate machines, `tidy` at 4.1 M/s, one paused for 60 s and then capped. Wrong guess: a follower that is current is fit to lead.
It caught up shard by shard through segments, and each shard returned to it 3 s later. A leader commits only what it has synced itself, and every request touches its shards.

| Cap | Before: p99 per second | After |
|---|---|---|
| Disk 16 MiB/s | Rose to 16 s; 49,000 refusals | 44 to 119 ms, except 4 s at up to 705 ms when it tried to lead and handed back |
| Network 120 Mbit/s | Rose to 47 s and never recovered | 43 to 102 ms; it never took leadership |

With entries the problem was hidden, because the node never became current.

Two rules, added together. Their effects separate by run:

1. Leadership returns only when *all* of the node's voters have stayed within 200 ms of their leaders for 3 s. That alone protected the network run.
2. A node whose commits take over 250 ms for about 2 s hands its shards over, and declines them for 15 s, doubling to 8 minutes. That ended the episode in the disk run.

Nodes that are half way to that verdict decline transfers, so an overload of the whole cluster moves nothing.

The same flag fixed a loop that the full-disk test found. With all three disks full, each node handed its shards to the next; a new term needs WAL space, so shards ended without a leader and reads stopped.
The first fix (decline for 10 s after a failure) failed one run in four, because a nearly full disk can work for longer than that. A leader with a failed disk now hands over only if a majority of the other voters is healthy.

A slow node still cost about 3 s of high latency at each attempt to lead. [Its peers now judge it](#judged-by-peers).

**Rule 1 is weaker than it reads,** as the later capped runs showed (docs/performance.md). With the network capped at about the live rate, the node took leadership in all three runs while it still lacked tens of thousands of entries, and the p99 reached 5 to 7.5 s.
The probable cause: each leader node judges only the shards that it leads, and TCP can favor one leader's connection. [taking-leadership-back.md](taking-leadership-back.md) has the fix.

## Judged by peers

Rule 2 missed a node that is stopped for 90 of each 100 ms, as under a container's quota. Its clock drops ticks, and its backlog waits in sockets, where it cannot time it. Rule 2 also had to let a node lead to learn that it was still slow.

| Option | Verdict |
|---|---|
| Forwarding nodes time their proposals | Not built. It says nothing about a follower, so the node would still have to try |
| Leaders time their followers' acknowledgments | Not built. With one replica per node, a leader is nobody's follower |
| The slow node is told, and transfers its shards | Not built. The notice and each step of a transfer wait behind its backlog |
| **Every node times its peers' syncs with a probe; followers that agree ignore their leader** | Chosen. It replaces rule 2, the rule for 8 slow syncs in large clusters, and the exemption for large entries. Rule 1 stays |

The rule for 8 slow syncs could also fire on all nodes of an overloaded cluster, and its gain was never measured. Its case, a machine with occasional syncs of 50 ms, now moves nothing.

Three nodes of one core, `fleet` at 4.1 M/s sent to the two healthy ones, and a fault of 30 s:

| Fault | Version | Seconds with a p99 over 250 ms | Worst acknowledgment, ms | 503s |
|---|---|---|---|---|
| A tenth of the CPU | Before | 30 | 3,004 | 358 |
| | Floor of 5 ticks | 2 | 688 | 0 |
| | Floor of 3 ticks | 0 | 284 | 0 |
| Disk of 10 MiB/s | Before, on a busier machine | 9 | 5,300 | 3,165 |
| | Floor of 5 ticks | 3 | 907 | 0 |
| | Floor of 3 ticks | 3 | 828 | 0 |
| | And twice the latency counts twice | 2 | 600 | 0 |
| | And the 3 s after an overload, two runs | 4; 1 | 618; 514 | 0 |

Otherwise one run per row. Three of those 4 seconds came long after the deposition, on a machine with a load average of over 100; their cause was not found. The p99 during the rest of the fault was about 50 ms, and each run had one deposition. The later rows include other changes that made the nodes faster.

`BenchmarkDistantZones` has the same load on three nodes behind delaying proxies, all on four cores. With a round trip of 30 ms the p99 was 111 ms, and with 60 ms it was 162 ms. Neither run had an election.

**Wrong guesses.**

- That 125 ms plus four times the reference was low enough. Under light load the throttled node answers in 3 to 6 ticks, and kept its shards for 90 s. The floor is now 3 ticks.
- That a ratio alone keeps an overload from moving leaders. On twelve starved nodes, one node measured between 1 and 45 ticks for its peers in the same second, and the last nodes to recover were found slow: 30 new leaders.
  So the reference falls with a time constant of 4 s, and no peer is late for 3 s after it has exceeded 125 ms.
  Without those 3 s, nine nodes on one core with a burst to 12 M/s still had 4 verdicts and 54 new leaders, because single nodes stall for over a second as the burst begins. With them: no verdict, and 16 new leaders by ordinary elections (one run each).
  The probable cause of those is that the longer election timeout needs about a second of late answers first.
- That each follower would count each deposition. An election can end before a verdict has reached both, and their backoffs then diverged. A backoff now starts with the node's own verdict.

**Left.** A slow leader of a shard without writes stays, since its followers do not know that their disks work. So does one whose frames each take over 200 ms to arrive.
A node's own requests are as slow as the node. Nothing was measured on separate machines.

## Overload after the rules for slow votes, flushes and links

The rules for [slow votes](bugs/no-election-beside-slow-voter.md), [slow flushes](bugs/slow-flushes-keep-leadership.md), [isolation](bugs/cut-off-node-holds-writes.md) and [entries](slow-links.md#entries) must not act on a mere overload. Both versions ran side by side on a busy machine:

| Load | Before | After |
|---|---|---|
| Nine nodes on one core, burst to 12 M/s: new leaders | 28; 43; 26 | 0; 2; 21 |
| The same: M readings/s 25 to 34 s after the burst | 3.9; 3.4; 4.5 | 3.5; 2.7; 4.6 |
| Three nodes of 512 MiB on one core, 9 M/s for 30 s: new leaders, 503s, M readings | 0, 5,405, 107 | 0, 4,641, 109 |
| The same with 128 MiB, where both collapse | 0, 7,776, 8; 0, 7,630, 2 | 0, 19,888, 6; 0, 13,068, 6 |

No run logged a handover for flushes. In the third burst and the run with 512 MiB, a build that logged full windows found them only at their initial size. A third run with 128 MiB had 7,209 503s, no isolation and no full window beyond the initial one, so the higher counts are probably variance.
A backlog of 134 MB took 96% of a link of 100 Mbit/s.
