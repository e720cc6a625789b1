# One poller, and batches on one thread

This continues [wake-ups.md](wake-ups.md) and [dashboard-cost.md](dashboard-cost.md).

## Problem

Three nodes at 4.1 M `tidy` readings/s with 1,000 dashboards serve 1,600 requests a second. They made 32,000 system calls and 7,600 to 8,600 context switches a second: 11,500 reads,
6,900 sends, 4,300 polls, 4,100 futex calls and 2,000 sleeps. The scheduler was 12 to 14% of the profile, and waking other threads 8%. A switch costs about 30 µs there, and a send that wakes its receiver 28.

With one wake-up per event, the floor is about 4,400 a second: three per query, one per write, and about eight per node and batch. The rest were threads that the runtime woke to look for work:
it does that for every goroutine that becomes runnable and for most new timers, and a thread that finds work wakes another. Going below 4,400 needs several events per wake-up.

## Design

| Question | Answer | Not chosen |
|---|---|---|
| Who polls? | One goroutine, for an epoll instance that holds all client and peer sockets and the timers. The runtime watches only that instance, so it never has two ready goroutines, for which it would start threads | Handlers as callbacks of the loop: any of them may block |
| How are the requests run? | By their own goroutines, which become runnable without a wake-up. `runqueue.KeepLocal` raises the runtime's count of spinning threads meanwhile | `GOMAXPROCS=1`: a sync or a flush then holds everything for 10 ms. Coroutines of `iter.Pull`: one that blocks stops the loop. Raising the count for good: an idle thread then ignores the timers of other processors |
| When does a second thread start? | Once a batch has run for 1 ms, or has more than 16 events | A limit on the process's load, below |
| When do requests wait for a poll? | While the node holds writes for their batch, and has at least one request per interval. That reuses the detector of sequential clients | A detector per connection: a pool reuses its latest connection, so independent clients look sequential |
| And uploads? | A socket that has read 32 KiB since its last wait is polled at once | `SO_RCVLOWAT`, which is deleted without a timing. It was set 77 times for 600 uploads a second, and a slow upload now waits for the polls |
| Read confirmations? | Records in the frames. The `Host` answers them and times them out in ticks, so the simulation covers them | Their own exchange per peer, with a context and a timer each |

The count of spinning threads is private to the runtime, and is reached through assembly. Build tags limit that to Go 1.26, a check at startup confirms the layout, and a test compares it with the runtime's source.
A newer Go runs correctly without it, but takes about 19% more CPU time until the offsets are renewed.

## Measurements

Consecutive runs on one idle 8-vCPU machine differed by up to 35%. So most figures are from one run of 25 to 40 s, in which the nodes switched the mechanism every 1.3 s, and a sampler read their CPU time per phase.
Runs without any switch gave 0.94 to 1.03. Each cell is one run: CPU time without the change over that with it, as the mean and the median of the phases.

| Change | `tidy`, dashboards | `fleet`, dashboards | Others |
|---|---|---|---|
| Batches on one thread | 1.19, 1.18 | | 32 sequential clients, separate runs: 2.80 to 3.67 M per CPU second, and 8.1 to 8.9 M/s |
| Polling clients every 5 ms | 1.07, 1.11 | 1.04, 1.09 | Small batches: 1.04, 1.04 |
| Every 8.3 ms instead of 5 | 1.05, 1.08; 1.09, 1.10 | | |
| No load limit; sharing after 1 ms instead of 0.5, without a goroutine; local timers and streams in queries | 1.06, 1.04 | 1.05, 1.06 | 24 nodes: 1.09, 1.12 |

The first row overstates the gain over the earlier code, because the poller's goroutine adds a hand-over to each event: without the first two rows a cluster made 11,500 switches a second.
The confirmations in frames were not timed by themselves. With the first row and no polling interval, a cluster was 5% better than the earlier one beside it.

The polls cost latency. On `fleet` the turbine panel's median and p99 were 3.9 and 7.7 ms with 5 ms, and 6.0 and 11.3 ms with 8.3. On `tidy` they had been 0.9 and 2.5.
The p99 of writes stays within 2 ms, since they wait for their batch in any case.

## The release against 0.3.0

Alternating runs of 15 to 20 s on one 8-vCPU machine, with all other changes of the release, in million readings per server CPU second.

| With 1,000 dashboards | 0.4.0 | 0.3.0 |
|---|---|---|
| `tidy`; its context switches per second | 4.63, 3.52, 3.98; 3,100 to 3,400 | 2.93, 2.67, 2.74; 8,500 to 8,700 |
| `fleet` | 2.47, 2.53, 2.65 | 1.91, 1.26, 1.82 |
| `fleet` on 24 nodes | 1.29, 1.34, 1.18 | 1.06, 0.85, 1.26 |

24 nodes have 0.45 to 0.53 of the efficiency of 3, which misses 0.6. A node there gets too few requests to poll at intervals, so three nodes gained more. An earlier profile of them had 18% in queries for other nodes,
12% in the scheduler, 6% in the WAL, 5% in sending frames and 4% in the runtime's monitor thread. The last four grow with the number of nodes and batches, so a longer batch delay is the next step.

With TLS, a goroutine writes each frame, and starting it woke a thread. Keeping it local gained 13, 7 and 4% in three pairs side by side, on four cores each. The write p99 was 1 to 12 ms higher, and the turbine panel's 1 to 5 ms.

## Tried, and not kept

| Idea | Result |
|---|---|
| A read yields to the others of its poll, so that they share one frame | 0.97, 1.00. The peer already handles both frames in one wake-up |
| The WAL's sync on the polling thread | `tidy` 1.06, 1.02, and 24 nodes 1.00, 1.02, where the panel's p99 was 91 ms against 33. A slow sync stops the node |
| The same, waking one thread to poll meanwhile | 24 nodes: 1.00, 1.00 |
| One thread only below 0.9 cores | Flushes crossed the limit. A saturated thread makes long batches, which are shared in any case |
| Pinning each node to one core, for warm caches | 0.94, 0.93 |
| Reading peers only at the polls too, each node at its own phase | Not built. It would save an estimated 6% more, but a read would take one to two intervals, and so miss 15 ms |
| Profile-guided optimization, four pairs side by side | 0.98, 1.03, 1.02, 1.14, for 290 CPU seconds per clean build |
| A batch delay of 50 ms | Not adopted again: an estimated 5%, against the margin of four latency targets |

## Failures

- **Holding collapsed in whole clusters.** On `narrow` with 1,200 requests a second, four clusters of four stayed at three times the syncs: 0.25 to 0.28 M per CPU second. The code before the poller had such runs too.
  A node that did not hold its writes sent a batch every few milliseconds. Its peers joined them, their periods became short, few arrivals were late, and they stopped holding too.
  A frame now says whether its batch is aligned, and a holding node joins no other. With the third item, two clusters of two reached 0.42.
- **Polls hid the late arrivals.** With three per period, a node that follows a peer's clock could have none in the last quarter. Widening that to three eighths kept two sequential
  clients held for seconds, whenever their commits took about 8 ms: a p99 of 22 to 30 ms in three runs of four. The polls now count from the node's last release instead.
- **Bursts failed their trials.** `narrow` fills the last quarter of only every other period, and a period could add no more credit than it could take. A node then waited 4 s for each new trial, and one of six
  never held in its 19 s. A period now adds up to twice as much: all of twelve nodes held for at least 70% of their run.
- **25 ms has no third in nanoseconds.** Counted from the epoch, the polls were anywhere in the period. Counting from the last release mends that too.

## Wrong guess

That removing 40% of the switches would save a quarter of the CPU time, because each also leaves cold caches. The first version saved 7 to 13%, about what the scheduler and its wake-ups had shown in the profile.
