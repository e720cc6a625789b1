# One admission queue

## Problem

Three one-core nodes with 4,000 dashboards acknowledged 10,000 of 2 million readings/s:

```sh
SERVER_CPUS="0 1 2" bench/run.sh 'sensorlog --memory-limit 3GiB' --turbines 15000 --dashboards 4000 --warm-up 10s --duration 20s --retry-timeout 5s --no-check
```

Writes and queries had separate semaphores, sized by `GOMAXPROCS`, which is 4 on one core. Queries were refused only beyond 4,096.

## Options

| Option | Result |
|---|---|
| Queries on threads with a low priority of the operating system | Not built. Such a thread would hold the replicas' mutex and delay the collector, and each query would need a hand-off |
| A pool of query workers | Not built, for the hand-off |
| Slots for slices of 2 ms, by priority (chosen) | 135 ns for an uncontended slice, no allocation |

## Steps

The command above, one run each, on reserved cores of a busy machine.

| Version | Acknowledged, M/s | Write p99 | Queries served per second |
|---|---|---|---|
| Slots by priority on the real core count, and refusals by the slots' queueing delay | 0.6 | 5 s | 530 |
| Also at most 4 queries in flight per core while the process is saturated | 2.0, all | 114 ms | 1,500 |

**Wrong guess:** that queries spend their time in their slices. In the first version a goroutine dump had 320 queries waiting for the replicas' mutex and 470 for peers, against 250 in the queue.
Read confirmations, leader lookups and system calls outnumbered consensus for the core, elections followed, and those caused retries. Only the number of queries in flight bounds that work.
A fixed number would refuse dashboards during each election, when they wait and the core is idle. So it follows the process's utilization.

A refusal needs a long delay first (1 s), and only then a short one (50 ms), as writes already did ([overload.md](overload.md)). A burst or 64 clients in a closed loop get no 503.
The first waiter's delay lags: with it alone, a model of backfill at three times the capacity had a third quartile of 600 ms. So the queue's length counts too.

Within a priority, the request that has waited longest in all goes first. A farm panel has about ten slices, and in plain arrival order each would wait for the whole queue again.

### Backfill

`--profile reconnect --dashboards 1000` on the same nodes, one run each:

| Version | Live p99 | Dashboards refused | Backfill, M/s |
|---|---|---|---|
| As above | 163 ms | 30% | 6.9 |
| Scans and backfill are slowed above 75% utilization, while there is other work | 78 ms | 0 | 3.6 |

Parsing is a quarter of the cost of backfill, so its low priority did little. It kept the core saturated, and the limit on queries then punished the dashboards.

### Machines that the process does not own

On twelve one-core virtual machines the process got a quarter of the core, and the kernel, a network tunnel and the hypervisor took the rest. Its utilization never showed an overload,
and 1,000 dashboards still collapsed ingest from 4.1 to 0.45 M/s. Sending costs there after `write` has returned, so no limit on concurrency sees it either.
While writes are slow, the node therefore reads the machine's times, and if the kernel fills it, lowers the rate of queries.

| Version | On the twelve machines, from a cold start | Elsewhere |
|---|---|---|
| The rate falls whenever the machine has no idle time | 96% of the queries were shed, and ingest was still 0.57 M/s. The start's backlog passed 1.7 s, and then 2,000 attempts a second arrived for 490 batches, each costing about 3 ms of network | On a test machine full of other programs, scans starved and two fault tests failed |
| Only if the kernel and the hypervisor take 55%; refused writes are held for 3.5 s; a peer's query waits for its turn | No collapse, in one run without a data check. The backlog was gone after 9 s, and no batch failed; then a write p99 of 393 to 454 ms, with 73% of the panels refused | |

A node also bounds the queries that it runs for peers while its writes are slow. With one node of one core beside two of three or four, the write p99 was 1.8 s without that (10,000 dashboards) and 53 ms with it (8,000).
The first of these runs was short of client CPU too, so the pair overstates the gain.

## Results

The command above with `--duration 15s`, five clusters at once on a 32-vCPU machine, old and new alternately. The hypervisor withheld 13 to 28% of the time in the new version's runs, more in each later one.
2.0 M/s were offered.

| Dashboards | `f3bd1e0`: acknowledged, M/s | Now | Write p99, ms | Queries served per second |
|---|---|---|---|---|
| 2,000 | 0.12, 0.01, 0.03 | 2.03, 2.02, 2.01 | 106, 171, 268 | 1,231, 849, 403 |
| 4,000 | 0.06, 0, 0 | 2.03, 2.01, 2.00 | 94, 220, 328 | 1,133, 689, 338 |
| 10,000 | 0, 0, 0 | 2.02, 1.95, 1.72 | 133, 329, 582 | 954, 582, 151 |
| 20,000 | 0, 0, 0 | 1.85, 1.81, 1.58 | 465, 630, 1,761 | 554, 311, 102 |
| 1,000, with `reconnect` | 0.85, 0.88, 0.88 | 1.99, 1.96, 1.89 | 142, 240, 298 | 873, 580, 283 |

No write was refused. On calmer cores, single runs had a p99 of 67 ms with 10,000 dashboards (2,000 served per second), 125 ms with 25,000 (1,240), and 34 ms with none.

**The targets of 80% served and 100 ms at ten times the capacity are missed.** At 8,300 requests per second and core, the profile has 39% in answering queries and about as much in refusing the others:
reading the request 6%, writing the refusal 11%, and the rest in parsing, scheduling and allocation. That is about 45 µs per refusal, against 0.9 ms for an average panel.
80% needs 20 µs, which is about what the two system calls take. Counting backfill's slices twice, to give dashboards more, only caused refusals of backfill.

In the main job (`tidy`, 4 M/s, 1,000 dashboards), the queue takes 0.7% of a node's profile, and 1.5% together with all memory accounting.

After `kill -9` of three nodes of three cores with 4.4 minutes of the full fleet and no page cache, under 4.1 M/s and 1,000 dashboards, the p99 of all queries was under 60 ms from the seventh second,
and none failed after the tenth. One run.

### Write overload

Recorded `tidy` requests replayed at 100 M/s without retries, to three one-core nodes that can take about 35 M/s. Seconds 5 to 18, alternately.

| | `f3bd1e0` | Now |
|---|---|---|
| Goodput, M/s | 14.2, 11.7, 12.6 | 17.5, 20.3, 22.4 |
| Worst second | 7.1, 6.3, 6.6 | 7.0, 13.7, 14.0 |
| Median acknowledgment, ms | 476, 567, 433 | 137, 151, 136 |
| Median refusal, ms | 994, 1,002, 998 | 240, 225, 90 |
| Requests without an answer | 13,265, 10,791, 7,318 | 0, 0, 0 |

Offering more still lowers goodput: it was 35 M/s at 60 M/s offered. Receiving the refused bodies takes 15% of the core, and sending answers 10%. Refusals waited for up to 250 ms in these runs, and now for 50.

## One slow shard

The commit window was one number, so one shard's pending rows closed it for all. Each shard now counts for at most an eighth, and has its own limit and queue.
That replaced the budget for failed shards and the bypass for small requests. The first version let a shard's waiters poll without an order; after a stall of 1.5 s in the model, 127 of 2,400 starved.

## Very large writes

One body for one turbine, on three nodes of four shared cores, beside small writes to other shards. One run each.

| Body | One entry: slowest other write; elections | Pieces of 2 MiB |
|---|---|---|
| 8 MB | 0.22 to 0.27 s; 0 | Not divided |
| 16 MB | 0.26 to 0.51 s; 0 | Not divided |
| 32 MB | 0.96 to 1.6 s; 0 to 26 | 0.08 to 0.11 s; 0 |
| 128 MB | 1.1 s; 86, and 503 | 0.13 s; 0, and 204 after 5.1 s |

Staging pieces in the log and applying them at once would keep atomicity, but a seal or a segment would have to carry the staged rows, and the last step would still hold the mutex.
Pieces with derived batch IDs are unsafe: rows differ between attempts, so a retry could be divided elsewhere. So a batch with an ID stays atomic, and is refused beyond 16 MiB for one shard.
Answering 413 without an ID too was tried and reverted: such a body is legal, atomicity is promised for batches with an ID, and stock clients discard a batch on 413.

The Go client's parts of up to 64 MiB had no limit. Nodes still accept them, since released clients have spooled such batches, and dividing one under derived IDs would store it twice if an earlier attempt had committed.
Instead the client's limit on a whole batch is now 16 MiB. `Add` can refuse a row while the program still has it, whereas a limit per shard would be found only after the batch had been spooled.
