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
