# One queue, and one rule for what yields to writes

## Problem

Overload control had nine priorities, of which four were limits on concurrency, two feedback controllers, a rate limit for congested networks, and a queue per shard that polled every millisecond.
No limit could fall below 2 queries in flight per core, so 1,000 dashboards stopped the writes of nodes with a small share of a core. Leader queries were then half of all frames.

All runs below were on five cores of a virtual machine with a load average of 40 to 170. The capacity of one core varied between 2 and 5 M readings/s from minute to minute, and first touches of memory took up to 30% of it.
Each figure is one run, without a data check. Pairs with nine nodes ran at the same time on two cores.

## Design

A request has a ticket with a priority, and takes slots of resources from one queue. The cores, the write window, each shard and the four limits on queries are all resources, with one rule for refusals.
Whatever a lower priority may use halves with each step of the live writes' delay. Below two queries per core, the limit becomes a pause in proportion to the queries' own latency, as in Swift's fractional congestion window.
So quick queries beside a slow disk are not held back.

**It is not less code:** about 2,130 lines against 2,075 for the same files. One controller, the polling queue, the rate limit and the second test for a failed shard went, and the rules for starved nodes and for retries came.

## Dashboards on starved nodes

48 nodes on three cores start empty into 1.6 M/s and 1,000 dashboards. Without dashboards they use a quarter of the cores, with a write p99 of about 10 ms.

| Version | Goodput by 5 s, M/s | Write p99 from the tenth second | Leader changes | Frames per second for leader queries |
|---|---|---|---|---|
| Before | 0.82, 1.15, 1.69, 1.27, 1.10, 1.41 | 7 to 15 s | 89 | 1,000 to 5,200 |
| Before, with the peers' judgment of slow leaders | 0.94, 1.30, 1.53, 1.68, 1.64, 1.60 | 1.2 to 14 s | 95 | |
| The first version | 0.93, 1.63, 1.72, 1.97, 1.74, 1.65 | 0.3 to 11 s | 48 | 90 to 670 |
| A budget for leader queries that shrinks with their answers' delay | 1.18, 1.59, 1.91, 1.70, 1.68, 1.63 | Up to 6 s | 44 | 30 to 860 |
| All changes | 1.54, 1.58, 1.62, 1.65, 1.63, 1.65 | 0.09 to 0.44 s | 6 | |

The last version served 670 to 970 of the 1,000 queries per second. Its leader changes came with seven verdicts that a leader was much slower than its peers.

| Attempt | Result |
|---|---|
| The limit is a function of the writes' delay alone | It oscillated in the model of a shared link, with a write p99 of 210 to 360 ms. A step per query, by its own latency, stayed |
| The baseline starts at the first write's latency | A node that starts into an overload took 200 to 500 ms as normal. It now starts from the peers' least TCP round trip, and follows the fastest writes |
| All nodes stop queries for 0.4 s in every 5 s, to measure the baseline again | Over ten minutes of the model the writes' third quartile was 35 ms with it and 52 ms without. Removed |
| A pause is fixed when a query starts | One election caused a pause of 2 s. It is now computed again after each write, and at most doubles |
| The wait for the node's cores does not count as a query's latency | On a starved node that is all of it, so nothing paused |

**Wrong guess:** that a slice of over 2 ms is blocked on its client. With a ninth of a core every slice takes that long, so up to 40 queries computed at once, and each frame waited behind them in the Go scheduler.
With 360 closed-loop dashboards on nine such nodes, the slowest write took 1.4 to over 3.7 s. Since a lease no longer ends while goroutines wait for a processor, it takes 0.4 to 2.5 s.

## Queries at ten times the capacity

Three nodes on one core, 0.66 M/s of writes, all acknowledged. These runs preceded the change of the leases.

| Queries offered per second | Version | Served | Write p99, ms | Refusal p99, ms |
|---|---|---|---|---|
| 10,000 | Before; now | 904; 807 | 181; 100 | 40; 23 |
| 1,300 | Before; now | 1,061; 970 | 133; 83 | 42; 20 |

With an overload that ended after 1 s without a refusal, the last row had a refusal p99 of 2 s. That row is for one that ended after 5 s, which then refused 0.8% of the panels after a cold start at an ordinary load, in one run of four.
Now a delay of 500 ms starts the next overload during those 4 s.
With `reconnect` and 1,000 dashboards on three cores, the backlog ran at 6.3 against 3.3 M/s, and the live p99 was 94 against 79 ms.

## Retries after a burst

**The target is missed.** Nine nodes on one core, at 2.8 M/s with 10 s at 12 M/s, had 1.8 M/s and a p99 of 15 s half a minute later, against 1.7 before.
The model in `TestGoodputSurvivesABurstThatIsRetriedOnOtherNodes`, where only bytes cost, has 93% of its capacity.

| Change | Result |
|---|---|
| Writes queue for 1.5 s instead of 30 ms | 0.2 M/s. Each was too late for its lookup, and was logged with names |
| One wait before parsing; a write that has queued must look its sources up | Named rows of the whole run fell from 300,000 to 110,000, which includes new series |
| Uncached requests are parsed with the priority of backfill | 2.8 against 1.6 M/s during the burst; no difference afterwards |
| One refusal per write and a queue of 500 ms, against three and 30 ms | 2.4 against 1.7 M/s from 12 s after the burst. It applies only while refusals wait, so clients without retries still get quick ones |
| A least window of 2 MiB instead of 512 KiB | 1.1 against 2.4 M/s, and up to 190 timeouts a second |
| During an overload, only a write that is nearly alone measures the unloaded latency | 2.0 against 1.0 M/s from 17 s after the burst |
| The newest request first | Better in one pair, and worse in another. Not kept |
| Writes of disconnected clients are dropped | Up to 170 a second, nearly all in the 15 s after the burst. Not timed alone |

What is left, by the profile of the overloaded core:

- Uncached parsing, lookups and learning take 7 to 20%. Each of nine nodes learns each source once.
- Refusals and new connections take 5 to 15%, and the runtime's monitor 6%.
- **One node falls behind, and the others take its CPU time.** It then syncs 4 to 6 times a second against 15 to 20, and commits time out although the windows are small. It has hundreds of goroutines that accept, receive and refuse outside any slot, which probably delay its frames.
- A correction waits for the batch that it corrects, so a large farm has two batches in flight. It never catches up while a write takes over a second.

A cold start into 2.8 M/s is not normal after 30 s either. Creating the series alone took that core 4 to 9 s, and first touches of memory were a third of it.

## An overfilled write window

`TestOverloadKeepsGoodputAndRefusesQuickly` failed in 3 of 48 runs, with requests for all shards. A trace of the window showed two causes, both just after the overload had cut it to a third.

- A request is charged to its shards before the engine counts it. The charge's excess over the shard's share was subtracted from the engine's count, so each admitted request made room for the next: 10 MB entered a window of 1.4 MB.
- The latencies of writes from the larger window shrank the limit per shard, whose waiters give up their slots in the window.

| Change | Failed runs |
|---|---|
| Three refusals per write also while refusals wait; and without the queue of 500 ms | 12 of 192; 15 of 130 |
| A shard's waiter enters the window again | 119 of 129 |
| Ignore the latencies of writes from before the cut | 1 of 70 |
| Count at least the shards' charges | 29 of 102 |
| **The last two together** | 0 of 106 |

Their effect on a real burst was not measured.
