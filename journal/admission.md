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
While writes are slow, the node therefore reads the machine's idle time, and without any it lowers the rate of queries. It does so only while the process is below 70%:
a node that saturates its cores with writes should still give dashboards their eighth.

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
The Go client's binary requests, of up to 64 MiB, are not limited, because its spool would drop a refused batch.
