# Where the core goes after a burst

## Problem

Nine nodes on one core carry 2.8 M `fleet` readings/s, with a burst of 10 s. Goodput then stayed near 2 M/s, and leaders changed ([source-lookup.md](source-lookup.md), [one-queue.md](one-queue.md)).
The targets were 85% of the capacity until the backlog is gone, and no leader change. **The first is met at 250% of the capacity since [the third round](#third-round-refuse-as-rarely-as-the-timeout-allows), and the second is missed in some runs.**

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

## Third round: refuse as rarely as the timeout allows

Nine nodes share one core. A closed loop of 64 requests measures the capacity, and then 60% of it is offered, with 10 s at 250% or more. Compared versions ran at the same time on neighbouring cores,
on a machine with a load average of 100 to 580. The capacity was 2.5 to 5 M/s, and differed by up to a third between two such cores, so the counts are firmer than the rates.

**The server caused most of the retries.** A gateway has a bounded number of batches in flight, so a long queue slows it, and a burst of 10 s often needs no refusal at all.
But the first request that had waited 1.7 s cut the queue to 30 ms. That refused hundreds of batches at once, each was retried within 10 ms on a node without its sources, and the lookups kept the next queue too long.
The rule for retrying clients came too late, ended whenever no refusal waited, and still allowed only 500 ms of queueing. A generator that retried on the same node had 291 refusals where the usual one had 23,000.

Now a node expects retries from the first refusal, if it has lately stored a write with a batch ID or with looked-up sources. The queue then keeps its 1.7 s, and each refusal waits until 3.5 s.
Other clients still get quick refusals until they exceed three per write, and from then on the same treatment for the rest of the overload. Small writes go ahead of the long queue.

| Before; after | Goodput of the backlog, of the capacity | Worst 10 s, M/s | Refusals | Looked-up rows |
|---|---|---|---|---|
| Burst to 250% | 96; 106% | 2.1; 3.2 | 29,700; 3,600 | 191,000; 75,000 |
| The same with the cores swapped | 70; 93% | 1.6; 2.2 | 25,300; 6,300 | 159,000; 82,000 |
| A random node for each attempt, no batch IDs, burst to 560% | 1.90; 1.95 M/s, while the capacity was still rising | 1.2; 1.4 | 26,200; 8,500 | 101,000; 104,000 |
| Batches are given up after 15 s; burst to 470% and a base load of 110%, since the machine had slowed | 60; 105% | 0.3; 1.2 | 25,400; 11,900 | 120,000; 106,000 |

In the model of `TestRetryingClientsAreRefusedAsRarelyAsTheTimeoutAllows`, failed attempts fell from between 7,500 and 12,300 to 1,400.

**The price:** in such an overload an acknowledgment takes up to 2 s instead of 0.7, and a refusal 3.5 s. That includes a client that sends batch IDs and never retries, such as `bench --max-attempts 1`.

| Option | Result, one run each unless stated |
|---|---|
| **Forwarding.** A node without the first source of a body passes it unparsed to the leader of a shard that a hash of the farm selects. A prototype, without the handling of failures | 3.15 against 3.17 M/s. Looked-up rows fell from 125,000 to 33,000, and learning from 5.5 to 2.7% of the core. But 3,000 forwarded bodies cost most of that, and refusals stayed at 16,700 against 13,700. It would also turn a paused leader into unknown outcomes. Not kept. With far more than nine nodes it may pay, which was not measured |
| A queue of 2.2 or 2.6 s | 4.60 and 4.38 against 4.56 M/s, with a generator that could not offer the whole burst. Less time would remain for an election |
| A write is refused on arrival if its estimated delay exceeds 1.6 s | One pause of the commits inflated the estimate, and the refusals emptied the queue. The limit is now 3.4 s |
| Refusals are held only while they are fewer than the started writes, without evidence of retries | 2.96 against 3.23 M/s. Load arrives in waves, each of which switched a node back to quick refusals |
| Uncached requests are not deferred | 2.25 against 2.94 M/s, with the previous row |
| Socket reads and writes bypass the Go scheduler | In a closed loop of 400: 2.73, 2.79, 2.56 against 3.15, 2.87, 1.86 M/s. The monitor thread fell by about 2% of the core with nine nodes, and not with 32 |
| A time slice of 5 ms under `SCHED_BATCH` while writes queue | 1.71, 3.04, 1.94 M/s in the same runs |

**Wrong guess:** that learning is the cause, and forwarding the cure. Learning is what a refusal costs, and most refusals were avoidable.

**Left.**

- A backlog that exceeds 3.5 s of the capacity in requests in flight must be refused, because of the promise of an answer within 4 s. At six times the capacity goodput still falls to half for about 10 s, while the nodes learn.
- The largest farms finish last, because a correction waits for the batch that it corrects. The median is normal about 13 s before the p99, while the core is still full.
- With a base load of 2.8 M/s on a core whose capacity was about 3, and batches that are given up after 15 s, neither version recovered within 34 s.
- Behind a round-robin proxy, each node logs a row with names for each sensor that it sees first. A young fleet then has under half the capacity, with or without a burst.

### The absolute rates again

bfe1e80b and 2551e67a ran side by side: nine nodes on one core, 2.8 M/s with 10 s at 12 M/s, and batches given up after 15 s. Other tests used half of the machine, and the p99 was already 0.05 to 10 s before the burst, so the base load was near the capacity.

| M/s | bfe1e80b | 2551e67a |
|---|---|---|
| Goodput in the 40 s from the burst's start | 2.76, 1.66, 2.00 | 1.96, 1.58, 1.79 |
| The worst 5 s | 1.58, 0.73, 0.45 | 1.03, 0.79, 0.96 |
| Leader changes | 0, 0, 0 | 26, 0, 26 |

**Neither recovered within 34 s, and the worst 5 s are no better.** They come 20 s after the burst's start, when batches begin to be given up. The gain of this round needs spare capacity at the base load.

### Dashboards in a cold start

16 nodes on one core started empty into 0.8 M/s. Without dashboards the p99 was normal after 12 to 16 s, in two runs. With 333 dashboards, the first 16 s had 5 to 95% of that goodput in four runs.
In the one that went on, seconds 21 to 40 had 1.0 M/s, since the backlog was draining. 32 nodes on one core were overloaded by 1.4 M/s even without dashboards, and had 0.29 M/s without and 0.02 with them. **That target is still missed.**

In the first 8 s queries take about a third of the core: 14% themselves, and the rest in connections to every peer, stacks and first touches. A node has no slow write on record then, and a query stops counting after 200 ms.

| Attempt | Goodput of the first 16 s, M/s; unchanged code |
|---|---|
| The wait for the write window and its refusals count as the writes' delay | 0.13, 0.33, 0.43, 0.67; 0.04, 0.55, 0.71, 0.75 |
| And queries start at 2 per core, and pause until the first write has ended | 0.61, 0.78; 0.71, 0.75 |

## Queries on CPU-starved nodes

**Cause.** With 32 nodes on one core, `query` refused 27 of 1,550 queries while the nodes refused 4,600 writes. The pauses follow the median of the writes that end in time, and a query's own latency without its wait for the directory.
But the median on such a node was 30 to 150 ms while writes that needed the directory took seconds, and timeouts are no samples. The admitted queries took 6% of the core themselves.
Their larger cost was elsewhere: twice the directory calls, nine times the failed ones, and 4,700 more sockets. The version in which a query keeps its slot during that wait was no better: 0.01 against 0.10 M/s, one run each.

**A fix that was undone** (281be85b and 7f3300a3). The guess was that the kernel's `schedstat` tells such a node from one with a slow disk, a slow directory or a full core of its own: its threads waited 40 to 100 times as long as they ran.
While that holds and one sampled live write is late, finished or not, a query started every 10 s. The figures below are of that rule.

Cold starts on one core, side by side on a machine with a load average of 50 to 200. The control alone varied from 0.26 to 0.46 M/s in the first row.

| Goodput, M/s | No dashboards | Before | After |
|---|---|---|---|
| 32 nodes, 7,000 turbines, 233 dashboards, 24 s; late from 250 ms | 0.46 | 0.18 | 0.50 |
| The same with the final rule, in a later run | | | 0.50 |
| The first row, with `perf` attached to the last column alone | 0.26 | 0.22 | 0.20 |
| 24 nodes, 5,000 turbines, 170 dashboards, first 8 s; late from 250 ms | 0.66 | 0.52 | 0.64 |

**The price:** 89 to 95% of the panels of the overloaded 32 nodes fail, against 20%. Clusters that carry their load refuse about as many as before: 0 against 1 of 601 on 24 nodes, and 676 against 621 of 2,040 on nine saturated ones.

| Attempt | Result, one run each |
|---|---|
| Late means a median over 400 or 150 ms | 0.41 and 0.29 M/s in the first 8 s on 24 nodes. Unchanged code had 0.28, and refusing every query 0.60 |
| Only finished writes and refusals count | 0.03 against 0.07 M/s without dashboards, on 32 nodes where almost no write finishes. With `perf` attached |
| Late from 250 ms, and for 3 s after the write | It refused 21 panels against 0 on 24 nodes, and 651 against 189 on nine, for no gain in goodput |

**On 96 nodes the target is still missed.**

| 96 nodes on three cores into 4.1 M/s; with 1,000 dashboards, without | Seconds 21 to 40, of the load | All 40 s, M/s |
|---|---|---|
| Late from 250 ms | 15; 28% | 0.40; 0.92 |
| The final rule | 8; 22% | 0.59; 0.60 |

- The control is far below the load too, and is unstable. Its first 8 s had 0.48 to 0.89 M/s in three runs, against 0.08 to 0.55 with dashboards. First touches of huge pages take 17 to 28% of the cores, and the monitor threads 11%.
- Queries themselves now take 1% of the cores. Their connections and refusals take about 3%, and reading `schedstat` took 1.6% at twice the final rate.
- 440 to 580 queries are still admitted in the first 8 s, presumably most before a write is late.
- Admission alone may not suffice: a build that refused every query had 0.26 M/s in the first 8 s, in one run. It had 3,000 more sockets and four times the directory calls of the control. Why is not known.

**Why it was undone.** An independent model's test ran an almost idle node on a busy host. Its threads also wait long for a core, so one paused peer made it refuse 11 to 15 of 75 reads, and a missing majority 37 to 69. The earlier code refused none.
That is an ordinary fault on an ordinary host, and worse than the bug, whose own case of 96 nodes had not improved. A next attempt must not count a write's wait for a leader or a majority, and must exempt a node whose queues are empty.

## The release

b25108f0 ran the two overload cases again, beside each other on separate cores of one machine. Both still fail.

| | 0.7.0 | 0.6.0 |
|---|---|---|
| 96 starved nodes with dashboards: goodput of seconds 21 to 40 | 1, 0, 1, 6 and 0% | 8%. In a second run the nodes were not ready after 90 s |
| Nine nodes on one core, 25 to 34 s after a burst: M readings/s at a load of 2.8 | 2.13, 2.78, 2.20 | 3.47, 4.17, 2.07 |

The p99 was still 15 s in all six runs of the second row. Both rows may be worse than in 0.6.0; the ranges of the second overlap, and the first has one run to compare with.
A node with a slow disk or a tenth of its CPU caused at most 2 s with a p99 over 250 ms, in three runs each.
