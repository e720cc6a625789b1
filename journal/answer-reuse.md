# Reusing the text of unchanged panels

This continues [latest-panels.md](latest-panels.md). Printing and sending JSON was a third of the CPU time on `fleet` with 1,000 dashboards, and the aim was 85 ns less per reading.
**That aim is missed: the text cache gains about 7% of the CPU time, where 20% were needed.** Nothing else that was tried gained 1%.

## Method

Three nodes with `GOMAXPROCS=4` shared six vCPUs of an AMD EPYC virtual machine with BBR, at a load average of 50 to 300. The data was on tmpfs. Whole runs differed by 30%, so each node of one cluster ran its own program.
The figures are one node's samples of `perf record -e cpu-clock -g` in 20 s, times three, as ns per reading. Equal nodes agree within 4% on the queries. The machine was about 1.4 times as slow as a quiet one.

## The problem

A send allocates pages, zeroes them (`init_on_alloc`), copies and frees them. That was 55 to 60% of its cost here. Keeping a source's text had been rejected, because writing it to cold memory costs what it saves,
and so had sending from reused pages, because the receiver may still refer to them. Together they work: **immutable pages replace the kernel's own,** so the cold write is paid once and not twice.
A gateway writes its whole farm in one request, so runs of thousands of series change together: 42% of the panels' bytes equal those of the node's previous answer.

| A bare server, 4 MiB per answer; ns per byte, median of 9 | |
|---|---|
| Filling a reused buffer, and `write` | 0.68 |
| Filling new huge pages, and `vmsplice` | 0.53 |
| Filling a `memfd`, and `sendfile` | 1.18 |
| Cached text: `write`; `sendfile` from a `memfd`; `vmsplice` from huge pages | 0.55; 0.44; 0.31 |

## Design

| Question | Answer | Not chosen |
|---|---|---|
| When is a text valid? | The query reads the store as before, and compares the names and four seeded 128-bit hashes of what it got. That costs 2 | A log position: every write to the shard would outdate it, and ranges, scopes and retention would each need a rule |
| What is cached? | A run of about 8,192 readings of a local batch. 16,384 saved 5 to 10 more in one run, and doubles a turn on the core for every format | A source, which needs a vector per 10 KB; an answer, of which one shard may have changed |
| When is a page reused? | Never. It is unmapped, and the kernel frees it with its last reference | After the client's next request: a proxy that splices may still hold the page |
| How does the socket know? | By the address, since all pages lie in one reserved range | A flag through the sink, the shared executions and the response |
| Without huge pages, or over TLS? | No cache. Small pages make a miss dearer than a hit is cheap | |

The price: up to 5% of the memory limit, and a client that stops reading keeps whole 2 MiB pages allocated. That is typically twice its socket's content, and 12 times for the smallest runs.

## Results

| Three runs, with the programs rotated among the nodes | Before | After |
|---|---|---|
| Latest-value queries | 270, 260, 261 | 230, 219, 220 |
| Sending, of all answers | 140, 138, 131 | 98, 95, 93 |
| Zeroing the new pages | | 11, 11, 11 |

Whole clusters of one program, alternating, for 25 s from the 15th second on, gave 1.75, 1.68 and 1.82 million readings per CPU second before, and 1.89, 1.86 and 1.93 after. The peak memory of a node rose by 180 to 290 MiB.
The machine was too busy to compare latencies. A fourth pair, 1.77 and 2.03, passed the data check; in its second run the starved nodes refused about 5% of the queries.

The nodes' totals were 530 to 630. A fifth to a quarter of the sending that is left is BBR's pacing timer, which a sender arms more often once it copies nothing.
With CUBIC on the listener, sending took 67 against 97 and 108 in one run. Set after `accept`, it took 99 against 115. The congestion control remains the operator's choice: selecting one for loopback would help a proxy on the same host, but mostly this benchmark.

### Failure: freed pages went back to the host

The first version unmapped a page with its last text, and gained only 10 to 27, and once lost 13. Zeroing took 15 in one run and 64 in the next. The machine reports free huge pages to its host after 2 s,
other processes take them sooner, and the first touch of a replacement costs an estimated 40 times as much. A released page now stays mapped until the next is needed, so the kernel hands the same one back.
Beside the first version, zeroing took 7, 6 and 13 against 21 and 49.

**Wrong guess:** that a miss is inherently dearer than plain printing. So a run was cached only if it had repeated in two of its last eight queries. After the fix above that rule cost 5, 6 and 6, and it was deleted.

### Failure: send queues kept pages beyond the memory limit

An answer that fits in the send buffer ends its request, so no stall timeout applies. 100 connections that each left an answer of 1.3 MB unread kept about 700 MiB of unmapped huge pages, at a limit of 512 MiB
and a resident size of 110 MiB (the kernel's `nr_anon` of huge pages minus `AnonHugePages`). Each page now lists the sockets that sent from it, and stays in the pool until `SIOCOUTQ` shows those bytes acknowledged.
The sender cannot see a receive queue on the same host, or the queue of a socket that it has closed.

## Tests

Three faults were planted: reusing a page without unmapping it, reusing a pipe that holds bytes, and ignoring the names in a fingerprint. The first and the last failed a test, and the second made one hang.

## Tried, and not kept

| Idea | Result |
|---|---|
| Pieces of 128 and 256 KiB with `MSG_MORE` | Sending 132 and 124 against 114; joining 17 and 19 against 22 |
| `SO_SNDBUF`, `TCP_NOTSENT_LOWAT` or `TCP_CORK`, in the bare server | 0.59 to 0.73 against 0.62 |
| Three times the memory for texts | No more hits |
| Raw socket calls, so that the monitor thread retakes no processor | It took 0.9 against 1.2 |
| Applying a source's newest rows without comparing timestamps | 16.3 and 16.6 against 15.9 and 16.2. Half of the samples were on that comparison, but the loop is bound by its instructions |
| Profile-guided optimization, with a profile of this workload | Totals of 537 against 526, and 556 against 569, for 380 CPU seconds per clean build |

## What is left

From 100 s of a cluster with ten minutes of data and merges, before the fix above; 660 in all:

| | ns | Why it stays |
|---|---|---|
| Sending answers | 118 | Per packet of 64 KiB |
| Frames, consensus and read confirmations; the scheduler | 78; 35 | Only longer batches or fewer polls, against the panels' p99 |
| Flushes; merges | 52; 27 | [Each replica encodes](segment-shipping.md) |
| Latest values in the store | 42 | Each node applies 70% of all values, of which a third are the newest of their field |
| A sensor's hour | 41 | No part above 6 |
| Printing latest values | 37 | The join is bound by its nine stores per series |
| Parsing; the fleet mean | 34; 23 | |

## On a machine of its own

`fleet` with 1,000 dashboards, 6 minutes preloaded, 50 s measured, alternately. 456b300 gave 1.73, 2.64 and 2.31 million readings per server CPU second, and 9f1ecb4 gave 2.18, 2.69 and 2.57.
The host took CPU time from the first pair. The ranges overlap, and 9f1ecb4 has many other changes, so this agrees with a gain of 8% without proving it. Write p99 was 38 to 44 ms, and every data check passed.
