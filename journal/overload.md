# Overload

## Problem

The first version bounded the memory of requests in flight and the number of parsers, and I assumed that was enough.
Three one-core nodes offered 18 million `tidy` readings/s showed otherwise: goodput fell to zero within 7 s, without a single 503.

The memory limit admitted several seconds of work, because rows are small. With one processor the parser limit never has a waiter: the queue
was in the kernel and the Go scheduler. Every request timed out, and the nodes still did all of its work.

## The first limiter

A fixed limit on pending requests would refuse writes during an election, when 1.5 s of traffic must wait. So the limit adapts.

1. **Commit latency.** If even the fastest commit of 100 ms took over 200 ms and the queue is not draining, limit the pending bytes by Little's law.
   Alone it failed in both runs (0 to 3 M/s): on one node the HTTP handlers took 74% of the CPU and starved the replication goroutines,
   so that node stopped reading its peers' frames and answering. Without commits there is no signal.
2. **Scheduler delay** as a second signal: every 20 ms one request times a `Gosched`, and over 50 ms halves the limit. This ended the collapse.
3. **Paced refusals.** Clients that retry after 10 ms sent up to 12,000 requests a second, which at an estimated 0.15 ms each is most of the CPU. Beyond 1,000 refusals per
   second and processor, a refusal now waits up to 1 s.

### Measurements

```sh
SERVER_CPUS="29 30 31" bench/run.sh 'sensorlog --memory-limit 2GiB' --profile tidy --turbines 6000 --rate 1e6 --burst-rate 20e6 \
  --burst-period 17s --burst-length 12s --retry-timeout 3s --duration 18s --warm-up 2s --no-check --no-replica-lag
```

The three cores were shared with other jobs (load average 40 to 100), and the nodes got about two cores in all. Each pair alternated three times.
Goodput is million readings/s acknowledged within 3 s of their due time, as the mean of seconds 9 to 17.

| | Goodput | Last 4 s | Largest node |
|---|---|---|---|
| No limiter | 1.7, 1.0, 2.9 | 0, 0, 0 | 1,449 to 1,768 MiB |
| 1 and 2 | 1.7, 3.6, 1.9 | 1.4, 3.5, 1.5 | 395 to 486 MiB |

| | Goodput | Failed attempts with 503 |
|---|---|---|
| 1 and 2 | 0.6, 0.5, 3.2 | 60,000 to 114,000 |
| 1, 2 and 3 | 3.8, 3.1, 2.9 | 26,000 |

### What it left

The same nodes briefly reach 11 to 12 M/s without a limiter, so a storm of retries still costs more than half of the goodput, and pacing makes
some refusals slow. Go has no goroutine priorities, so replication cannot simply outrank the HTTP handlers. Not measured on quiet, dedicated cores.

Backfill: with `reconnect` on 5,000 turbines (`GOMAXPROCS=4`, one run), the backlog uploaded at 21.8 M/s while live writes had a p99 of 90 ms, with no refusals.

## The router's share of the collapse

A cold start of the full fleet on six nodes sharing 8 vCPUs never recovered: goodput 0, with 45% of the CPU in the router's tick, under the node's lock.
Three causes, removed together, so their separate gains are not known:

- A part without an answer was resent after 1 s, payload included, and the leader searched its log for each resend. Silence now causes no resend; a lost connection or a new leader does.
- Each tick visited every pending part, with a map lookup. A write now has its own next scan time.
- A part that an overloaded leader refused was sent again at every tick. It now gets one retry after 250 ms.

A limit per destination node in the router (shed when commits take 400 ms and more than that much work is in flight) was built at the same time as the limiter above.
It ended the collapse on `tidy` and `fleet` but not on `narrow`, where stalls left no commits to measure, and it acted only after parsing. It was dropped before it was committed.

## A window and a queue

That limiter had three faults: goodput was unsteady, a `fleet` run with spare capacity had 19,883 refusals, and requests that waited for 2 failed shards filled it.

`sensorlog bench` itself hid the first. Batches that retry fill its in-flight limit, later ones start after their retry timeout, and goodput reads 0 with idle servers.
So it gained `--max-attempts`. The runs below replayed encoded `fleet` requests of 6,000 turbines at 20 to 30 M/s to three one-core nodes with 1 GiB each, on a busy machine, one run each.

| Version | Goodput per second after the first, M/s | Median acknowledgment | Outcome `unknown` per second |
|---|---|---|---|
| The first limiter | 1.9 to 22 | 0.1 to 1.0 s | Up to 1,519 |
| A window of peak rate × delay, and a queue that refuses only after 1.7 s | 0.01 to 16 | 0.3 to 2.0 s | Up to 2,741 |
| A leader with full memtables delays a part instead of refusing it | 2.5 to 24 | 0.6 to 2.3 s | Up to 14 |
| A moving average of the rate, and a scale for one slow leader | 0.1 to 21 | 0.5 to 2.6 s | Up to 273 |
| In an overload, the least recent latency counts as the unloaded one (current) | 5.4 to 15 | 0.2 to 0.5 s from the third second | 0 |

- **Refusing after the work was the collapse.** Flushes fell behind, and leaders refused single parts. The request's other parts had committed, its bytes left the window,
  and the next request took the CPU that the flush needed. A delayed part keeps the window full, so the flush gets the CPU.
- **Wrong guess:** that a write which is nearly alone in the engine shows the unloaded latency. At the onset, thousands of new connections delayed such writes to 636 ms,
  and with a full window no later sample qualified. I changed the rate filter first, which was not the cause.
- **No refusal before an overload is proved.** The old limit fell after any slow 100 ms and then refused at once. Now a request must wait 1.7 s, or memory must fill, before
  the queue sheds. The price is that acknowledgments take 1 to 2.5 s in the first two seconds of an overload. This also replaced the special wait for new series, and the scheduler probe.
- With six attempts per batch, 10 ms apart at first, the nodes answered 6,000 refusals a second and acknowledged 7.8 to 16 M/s. Discarding bodies took 12% of their CPU.

### On dedicated cores

Commit `58e15c9` against version 0.1.0, on each of three 8-vCPU machines: the same replay at 40 M/s for 40 s, without retries, from the fourth second.

| | 0.1.0 | `58e15c9` |
|---|---|---|
| Goodput, M/s | 8.8, 9.5, 8.1 | 14.8, 15.7, 13.8 |
| Worst second; best second | 2.2, 3.1, 3.8; 21, 17, 15 | 7.9, 10.2, 7.6; 23, 22, 18 |
| Median acknowledgment, ms | 180, 226, 191 | 364, 334, 341 |
| A typical second's p99 of refusals, ms | 348, 370, 409 | 29, 27, 31 |
| Answers with the outcome `unknown` | 13,429, 15,130, 10,293 | 0, 0, 0 |
| Peak resident memory, MiB, with a limit of 1,024 | 1,052, 1,060, 996 | 1,039, 983, 980 |

The gain includes all other speed work between the two versions. One node exceeded the limit by 1.5%: the limit covers the Go runtime's memory, not the program's own pages.

One case got worse. Creating 2 million `narrow` sources at once took 2.9, 3.1 and 4.3 s against 2.2, 2.5 and 3.3 s, with more refusals. The cause was not isolated;
a guess is that the window starts too small for rows that carry their names.

### Failed shards

The window counts only unfinished parts, so a request that waits for one of its 68 shards counts for little. Requests for a shard whose last write timed out share half a window,
because each retry repeats all other parts. Refusing them outright would also refuse the first writes after a recovery.

Nine nodes with two killed, 3 M/s of retried farm batches, and 60 one-line writes a second of which 43 had a healthy shard. Acknowledged per second:

| | First 6 s | Afterwards |
|---|---|---|
| The first limiter | 43 | 0 to 43, mostly about 16 |
| Window and budget | 43, 43, 41, 43, 16, 43 | 43 |

The dip is the time before the first timeouts, when a quarter of all parts fill the window. Requests of up to 1 KiB now bypass the queue. Larger ones for healthy shards can still be refused in those 2 s.
