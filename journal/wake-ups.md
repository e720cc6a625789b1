# Thread wake-ups

## Problem

At paced load a node is mostly idle, and a context switch on a virtual machine costs 30 to 50 µs with the cold caches that follow it. A kernel profile (`perf record -g`)
of three nodes at 2 M `tidy` readings/s with 400 dashboards had 20% in `finish_task_switch`, 12% under the runtime's monitor thread, which Go's own profiler does not
sample, and 14% under the scheduler. The write handler, parsing included, was 5%.

Figures are from three nodes on three shared vCPUs at a load average of 30 to 50, in million readings per server CPU second.

## The monitor thread

`sysmon` sleeps while all processors are idle. A system call ends that sleep and resets its period to 20 µs, so it polls about 50 times during every WAL write.

| Option | Result |
|---|---|
| Raw system calls everywhere | Not possible for calls that block |
| Timer slack for that thread | Needs a privilege, and the threads that it creates would inherit it. Not built |
| `GODEBUG=schedtrace=2147483647` (chosen) | The runtime skips the idle sleep while it traces, so the period stays at 10 ms. 1.48, 1.38 → 1.63, 1.73; the thread's share fell to 1.2 to 1.9% |

The runtime reads that setting only from the environment, so the server executes itself again at its start. A blocking system call now keeps its processor for up to 20 ms,
as it always did on a busy node. A lone writer's median latency did not change (1.52 ms both ways; 2.5 against 2.1 ms in a noisier pair).

## net/http

For each request it starts a goroutine that watches for a disconnect, stops it, and changes several timers. Each of these can wake a second thread. A test server
with one connection and a request every 2 ms, three runs:

| Server | Context switches per request | µs of CPU: GET of 9 KB | POST of 137 KB |
|---|---|---|---|
| `net/http` | 5.4 to 6.4 | 321, 375, 604 | 441, 409, 467 |
| The same, with a connection that makes the watcher return at once and joins writes | 4.7 to 5.3 | 338, 386, 449 | 415, 547, 503 |
| A loop around `http.ReadRequest` (chosen) | 1.4 to 1.5 | 139, 163, 184 | 182, 333, 147 |

I expected the second row to get most of the gain, but starting the goroutine is the cost. `fasthttp` was not tried: it has other handler types and no request context.

`internal/http1` is that loop. One sweep every 250 ms applies all deadlines and starts a watcher for requests that have run that long. While a body arrives,
`SO_RCVLOWAT` gives one wake-up for it instead of one per packet. Any unusual request goes to `net/http` with its connection, and a fuzz test compares the two servers' responses.
That test found one difference before the first commit: `net/http` tolerates a blank line after a POST.

On the cluster, with full-size upload buffers in the same change: 1.87, 1.71 → 1.97, 1.98. That is less than the test server promised, because a write waits for its commit in any case.

## Not adopted

The first two ran both clusters at the same time on the same vCPUs, which makes ratios repeat within 2% on a noisy machine.

| Change | Result |
|---|---|
| The program's code and constants in anonymous memory with huge-page advice | 0.97, 0.99, 0.97 times |
| Profile-guided optimization | 1.03, 1.03, 1.02 times, but every dependency is compiled a second time (160 CPU seconds) |
| `GOMAXPROCS=4` for unpinned nodes on a quiet 32-vCPU machine, at 4.1 M/s with 1,000 dashboards | 2.44, 2.69, 2.85 → 3.01, 3.01, 2.97; the fleet mean's p99 rose from 15 to 20 ms. A fixed limit would cap the peak rate, and one that follows the load was not built |

## Left

In a steady state at 2.7 M/s with 300 dashboards, reading requests takes 2.6% of server CPU, `http.ReadRequest` 2.2%, writing responses 4.4% and allocation in all packages 4%.
Garbage collection is 1.2%, and the heap takes no page faults once it has grown.
