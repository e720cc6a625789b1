# Where the core goes after a burst

## Problem

Nine nodes on one core carry 2.8 M `fleet` readings/s, with a burst of 10 s. Goodput then stayed near 2 M/s, and leaders changed ([source-lookup.md](source-lookup.md), [one-queue.md](one-queue.md)).
The targets were 85% of the capacity until the backlog is gone, and no leader change. **The first is still missed, and the second in some runs.**

All runs were on a virtual machine with a load average of 50 to 105, most of them two at a time on separate cores, without a data check.

## The account

**The cluster has two states.** Of three runs with a burst to 6 M/s, two refused nothing, acknowledged up to 6.9 M/s, and had drained the backlog 3 s after the burst (one had `GOMAXPROCS=2`).
In the third, 26 leaders changed and refusals began. Goodput was about 2.4 M/s for 25 s. Every run at 7.5 or 9 M/s went that way.

Each column is one `perf` profile of the whole core, of 4 to 6 s. The figures are ns per acknowledged reading, and the share of the core.

| | 2.8 M/s, healthy | 6.4 M/s, full without refusals | 2.3 M/s, collapsed |
|---|---|---|---|
| Parsing of cached lines | 30 (8%) | 22 (14%) | 26 (6%) |
| Uncached lines: parsing, the directory, lookups and learning | 4 (1%) | 2 (1%) | 98 (22%) |
| HTTP, bodies, admission and refusals | 35 (10%) | 22 (14%) | 90 (21%) |
| Frames, consensus, applying and the WAL | 111 (31%) | 50 (32%) | 86 (20%) |
| Flushes and merges | 36 (10%) | 36 (23%) | 17 (4%) |
| First touches ahead of the heap, and garbage collection | 47 (13%) | 1 (1%) | 63 (14%) |
| The Go scheduler and its monitor thread | 35 (10%) | 19 (12%) | 45 (10%) |
| Other | 16 (4%) | 5 (3%) | 10 (2%) |
| Total | 315 (88%) | 156 (100%) | 434 (100%) |

- **No single cause dominates.** Of the 280 ns by which the last two columns differ, uncached lines are 95, attempts 70, memory 60, replication 35 and the runtime 25. Flushes are postponed, which hides 20.
- **Attempts that never succeed take roughly a tenth of the core.** 1,050 attempts a second had 390 successes. A refusal from the request line costs about 30 µs, and one after its body has been received about 200 µs.
  Commits that time out (15 a second) and duplicates (31 of 510 proposals) are small beside that.
- **Learning is a fixed amount of work:** 580,000 looked-up rows, or about 7 s of the core. Goodput returned to 5 M/s as it ended.
- **The middle column is a lucky capacity.** The heap happened not to grow then. It usually does, as memtables fill, and its first touches take 10 to 17% of the core in every state. About 5 M/s is the fairer figure.
- **Much of the core does not follow the load:** the runtime, first touches, and the frames and syncs of small batches. A further reading costs roughly 85 ns, so each 9% of overhead takes 1 M/s.
- Large batches fail more often: an acknowledged one has 6,000 readings, against 8,200.

## Leader changes

A log of each cause showed mostly suspicions by the failure detector, then election timeouts with an extension of 0 to 9 ticks, and a few verdicts on slow leaders.
The extension followed a mean of answered probes, and the detector only the peer's own earlier silences. The first nodes stall within a second of the burst's start, before either has risen.
Each election moves the 13 or 14 shards of a node twice.

Now both follow the present latency of the other peers, unanswered probes included:

| Most peers take | Effect |
|---|---|
| Over about 25 ms | The detector waits longer, by 8 times the excess |
| Over 125 ms, while some answers arrive | For 3 s the election timeout is at least 1.2 s longer, and the detector starts no election. A reset connection still does |

| Burst to 7.5 M/s, three pairs on alternating cores | Leader changes from the burst's start | Goodput in its first 25 s, M/s |
|---|---|---|
| Before | 50, 35, 39 | 2.26, 1.81, 2.01 |
| After | 0, 0, 0 | 2.46, 2.13, 1.77 |

The two rules were not measured apart on processes. In `TestStallAtTheStartOfAnOverloadMovesNoLeader` each has a case that failed before.
The cost follows from the rules: with 60 ms between zones a paused leader is suspected after about 450 ms instead of 175, and with over 125 ms it is replaced after 1.8 s. Neither was timed.

**Left.** With nine nodes, each measures only the two peers that share its shards. A node that stalls beside two fast ones still loses its shards, as it should if it alone is slow.
That happened before the burst in one of the three runs. Of ten further runs at 7.5 M/s with these rules and the variants below, eight had no leader change from the burst's start.
One had 26, after a verdict on a slow leader, and in one the last of 26 changes from just before the burst fell into it.
One run of the final version at 6 M/s had 3.8 to 5.0 M/s until the backlog was gone, 10 s after the burst, and then a p99 of 73 ms. It had 28 leader changes and six verdicts.

## Failed attempts

Goodput is the mean of the 25 s from the burst's start. Unchanged code had 1.8 to 2.5 M/s at 7.5 M/s. None of these is kept.

| Change | Burst, M/s | Goodput, M/s | Why |
|---|---|---|---|
| A request that is uncached in its first 4 KiB waits behind all cached ones, in a queue of its own | 9 | 2.1 | Uncached lines fell to 11 to 20% of the core, but each success came with 2 to 5 refusals after the body |
| And writes queue for 1.5 s during an overload | 9 | 2.3 | Queued bodies grew to 57 MB per node, and their receipt to 15% of the core |
| The first row, and queued bodies stay in their sockets | 7.5 | 1.8 | Write memory fell from about 30 to 10 MB per node, but the heap grew nearly as fast |
| And writes queue for 1.5 s | 7.5 | 2.4 | Up to 260 requests a second timed out or were abandoned in the queue |
| The monitor thread runs under `SCHED_BATCH` | 7.5 | 2.6 | Its share fell only from 7 to 5% |
| Uncached lines are parsed with the priority of live writes, and wait longer after the directory | 7.5 | 2.8, 2.1 | Within the noise |
| The kernel's default time slice while the writes' delay exceeds 150 ms | 7.5 | 2.6, 1.9, 2.1 | Within the noise |

**Wrong guess:** that keeping uncached retries from displacing cached requests would end the collapse. The retries then circulate for longer, and the nodes learn later.

**The best lead:** with the kernel's default time slice from the start, instead of 0.3 ms, three runs had 3.5, 3.3 and 3.1 M/s. That would double the write latency beside queries ([queueing-delay.md](queueing-delay.md)),
so it is not kept. Why the switch during a backlog gained nothing is not known. It may come too late, or may not have taken effect, which was not checked.

## Second round

The runs were on a machine with a load average of 80 to 200, whose core had a capacity of 2.2 to 5.3 M/s from one minute to the next. Compared runs ran at the same time on neighbouring cores, without a data check.
**The target is still missed.**

**Why a reading costs more in a backlog.** In a closed loop of 100 requests, which refuses nothing, half of the core does not follow the readings: frames, syncs, the runtime's monitor and scheduler, and first touches.
So each further share of overhead takes twice that share of the goodput. A closed loop of 500 had only 90 refusals a second, and half the goodput. Profiles at 4.7 and 1.8 M/s differ by 31% of the core:
22 for sources that a retry brings to another node, and 9 for attempts and their memory.

| Change | Without; with, M/s | Runs |
|---|---|---|
| [The lookup precedes the parser](source-lookup.md#before-the-parser) | 1.07; 1.38 | One pair, 22 s from the burst's start |
| A queued body stays in its socket | Not timed alone. Write memory in the queue's first seconds fell from 350 to 450 MB to 45 to 80 MB | |
| While clients retry, an uncached request waits behind the cached ones, one at a time | 2.64; 2.85, and 2.07; 2.47 | Two pairs |
| All three, at 1.7 M/s with a burst to 7.3 | 1.19; 1.84 | One pair, 40 s from the burst's start |
| All three and shared prefetches, at 2.8 M/s with a burst to 12 | 1.39; 1.89 | The same |

The deferral was then relaxed from one request at a time to the window of backfill. One at a time learns about 40 gateways a second even on an idle node, whose refusals would then keep the deferral on.
In the first 20 s of a burst to 8.6 M/s, one run each: 1.77 before this round, 2.31 with one at a time, and 2.15 with the window. The generators starved afterwards.

No leader changed during a burst with these changes. Verdicts on slow leaders still came in the cold start before it, up to three per run.

A slot of the write window is provisional until its body has been read, and expires after 10 ms. With the ordinary lease of 500 ms, six slow uploads would keep a one-core node idle.

| Attempt | Result |
|---|---|
| Retries go first, so that they spread to fewer nodes | No gain in two runs. They then filled the queue, timed out there, and spread as before |
| No refusal is answered early while clients retry, and writes queue for 1 to 1.5 s | 1.86 against 1.84, and 2.40 against 2.40 |
| `GOMAXPROCS=1` | 1.94 against 1.62, and 2.94 against 2.68. Not kept, for [its latency](queueing-delay.md) |
| The kernel's default time slice; `--batch-delay 100ms` | 5.2; 4.9 against 4.7 in the closed loop. So the slice explains a tenth, not the collapse |
| A ballast of 64 MiB per core, for fewer first touches | 17.6 GB resident on 96 nodes, against 18.6 |

**Wrong guess:** that deferring the retries would leave the core to first attempts. A correction waits for the batch that it corrects, so one refused batch blocks its gateway, and the queue of cached requests runs empty.

**Left.** Learning still takes 6 to 13% of the core, attempts 5 to 10%, and the monitor thread 6 to 9%. Each system call that outlasts 10 ms makes that thread poll 50 times, and on a shared core many do.

**96 nodes on three cores, from an empty cluster into 4.1 M/s,** acknowledged 2% before these changes and under 1% after them with 1,000 dashboards, and 22% without dashboards (one run each, the last with the smaller ballast).
The nodes took 28 to 48 s to start. First touches were up to 27% of a core, the monitor threads 11 to 15%, and a call of the directory took half a second. That run needs a quiet machine before it says anything about dashboards.
A third of it (32 nodes on two cores, 10,000 turbines and 330 dashboards) acknowledged 74 and 110% of the offered rate in seconds 21 to 40, against 1 and 86% side by side before these changes. In no run was the p99 normal after 40 s.

## On a quiet machine

The earlier misses were blamed in part on other work on the machine. That was wrong: 8e14b91b misses both cases with only the other case beside it, on other cores. One run each:

| Case | Result | Limit |
|---|---|---|
| 9 nodes, 2.8 M/s with a burst | Goodput is 2.0 to 3.7 M/s by 5 s while the backlog is largest, and 5.1 M/s at its end. 25 to 34 s after the burst the p99 is 13 s; it is 57 ms a few seconds later | 500 ms |
| 96 nodes on three cores, from empty into 4.1 M/s with 1,000 dashboards | 16% in seconds 21 to 40, rising to 30% in the last 5 s. 51 leader starts | 90% |

So the first cluster recovers, which 0.5.0 never did, but its goodput under overload is about half of what it drains at afterwards. The cause was not measured again.
A node with a tenth of its CPU, and one with a slow disk, pass even on a busy machine: the p99 exceeded 250 ms for 3 s and 2 s, and the worst acknowledgments were 0.9 and 0.7 s.
