# Which low-level mechanisms still pay

## Problem

Each had been measured when it was added, some before a later change removed the cost that it avoided. The rule: time it alone, and delete it unless it gains 3%.

## Method

Consecutive runs on one machine differ by 10%, which hides 3%. So one binary had a switch per mechanism, and one three-node cluster per switch ran at the same time on one quiet 32-vCPU machine, unpinned, with
`GOMAXPROCS=4`, at 4.1 M readings/s for 20 s. Two unchanged clusters then differed by 0.6 to 1.9%. The figures are the efficiency without the mechanism over that with it, for three runs.

| Without | `tidy` | `fleet` in requests of 700 readings | Decision |
|---|---|---|---|
| The timer descriptor | 1.16 (an outlier), 0.98, 0.99 | 1.00, 0.98, 0.99 | Deleted, and restored: see below |
| Raw socket calls | 1.01, 1.01, 0.99 | 1.03, 1.01, 1.01 | Deleted |
| The parser's template kernel | 1.00, 1.00, 1.00 | | Deleted. By itself it parses `tidy` in 8 to 9 ns against 12, and `vibration` in 7.5 against 10, of about 140 in all |
| The monitor thread's setting | 0.83, 0.81, 0.81 | | Kept, with a test |
| The shared coarse timers, with 1,000 dashboards | 1.00, 0.98, 0.99 | Ordinary `fleet`: 1.00, 1.00, 0.95 | Deleted |

The last commit with the raw calls and the kernel is the parent of 1e899cf, and with the coarse timers that of 832c8e1. Raw calls had halved the cost of a frame by not waking the monitor thread, which no longer sleeps.

The timer descriptor had been timed on the wrong workloads. In both, every peer has something in every batch, so no timeout expires. On `fleet` and in larger clusters a node sets and reaches two per batch,
and a runtime timer wakes a second thread each time. With the descriptor, `fleet` gains 5, 9 and 7% on three nodes; 8, 2 and 9% on 24; and 2, 2 and 4% on 24 with dashboards. It has a test now.
Raw calls and the coarse timers were not timed on 24 nodes.

Huge pages stay (huge-pages.md), and have a test that the heap grows into the advised range.

## Fewer processors

| `GOMAXPROCS`, against 4 | `tidy` | Small requests | `tidy` with dashboards | `fleet` with dashboards |
|---|---|---|---|---|
| 2 | 1.03, 1.04, 1.05 | 1.11, 1.15, 1.09 | 1.16, 1.06, 1.07 | 0.98, 0.99, 0.96; the panels' p99 rose 2 to 12 times |
| 32 | 1.13, 0.94, 0.98 | 0.90, 0.90, 0.94 | 1.06, 0.96, 0.99 | 0.98, 0.93, 0.93 |

A count that follows the load would gain about 5 to 10% on a lightly loaded node, and delay the first burst after it. Not built.

## Wrong guess

That the template kernel was safe, since it had taken 40% off the parser on its first machine. The parser is a tenth of the total.

## Against the standard library

Three builds ran in turn, with three nodes at `GOMAXPROCS=4` and the generator on five shared vCPUs of a busy machine. The figures are nanoseconds per reading in a kernel profile of 15 s, without the first touch of the heap.
The standard library's build has runtime timers and no polling interval, and still writes frames directly.

| | `poller` and `runqueue` | `poller` alone | Standard library |
|---|---|---|---|
| `fleet`, 1,000 dashboards | 381, 405, 387 | 392, 415, 418 | 368, 395, 421 |
| Of that, scheduler and poller | 19, 24, 18 | 29, 33, 34 | 23, 26, 28 |
| `tidy`, 1,000 dashboards | 190, 204 | 272, 242 | 221, 204 |
| The same by `bench`, M readings per CPU second | 5.0, 4.6 | 3.2, 3.5 | 4.0, 4.3 |
| `narrow`, 200 dashboards | 1,626, 1,686 | | 1,982, 1,816 |
| The turbine panel's p99 on `tidy`, ms | 12, 13 | 15, 17 | 6, 5 |

Both stay. Together they gain nothing clear on `fleet`, whose answers dominate, and 6 to 20% where requests are small. They cost the panels about 7 ms.
`poller` without `runqueue` is the worst of the three, and is what a newer Go release builds. So a test now fails with such a release, and the server logs a warning.
If `runqueue` cannot be ported, delete both.

No public interface has the effect of `runqueue`. Every way to make a goroutine runnable, `runtime.Gosched` included, wakes an idle thread unless one is spinning. The exception is a coroutine switch, which [event-loop.md](event-loop.md) rejects.

`publish` stays too. With the stores of `sync/atomic`, defining 170,000 one-field sources takes 717, 706 and 643 ns each instead of 598, 558 and 515. Apply on `narrow` takes 110 and 102 ns instead of 101 and 91, in runs whose parser was a tenth faster.
