# The fixed cost of a write request

## Problem

With 300 readings per request, a reading cost about 700 ns, three times as much as with 3,000. A profile of three nodes at 3,300 requests/s, after [polling](event-loop.md) had removed most wake-ups:

| | Share | µs per request |
|---|---|---|
| Reading the request and writing the answer, in the kernel | 15% | 32 |
| Scheduler and poller | 19% | 40 |
| Frames, consensus, apply and the WAL | 30% | 62 |
| Header, URL and parameters | 6% | 13 |
| Admission, splitting, submitting | 10% | 20 |
| Parsing the lines | 5% | 11 |
| Rest | 15% | 31 |

In a benchmark the header takes a fraction of that. The difference is cold code, and allocations, each of which touches a new cache line.

## Changes

| Change | Gain by itself |
|---|---|
| The scan that refusals already needed also builds the `http.Request`. `net/http` parses only what it declines, such as a chunked request | Benchmark: 4.4 → 2.2 µs on a contended machine, 15 → 6 allocations. The profile above has this change |
| A connection reuses its header map and its parsed URL, and a route its last parameters | 1 allocation. Share of the CPU: 5.9, 5.2, 6.0% → 3.3, 3.8, 3.3%. In all: 719, 837, 692 → 661, 711, 644 ns per reading |

A differential test mutates a request 50,000 times, and requires that whatever the scan accepts equals the result of `http.ReadRequest`.

## Not built

| Idea | Why not |
|---|---|
| One read for the header and the body | The second read is 2% with 300 readings, and mostly the copy |
| A smaller heap headroom | The heap's first touch is 15 to 25% of the first minute, for memtables that fill and for the collector's headroom. By arithmetic, half the headroom saves as much once as it costs in ten minutes of collections |
| No structure check in `Apply` | 1.5 to 2%, but it is what keeps a malformed entry from crashing every replica ([malformed-rows.md](malformed-rows.md)) |
| A flat table of recent batch IDs | Its map is 0.8% |

## The write rows against 0.3.0

Three nodes and the generator on one 8-vCPU machine whose host was contended, alternated, without the data check. Millions of readings per CPU second, after 10 to 30 s of warm-up, so the heap was still growing.

| | This release | 0.3.0 | Target |
|---|---|---|---|
| Small batches | 3.12, 3.04, 3.68 | 2.32, 2.42, 3.11 | 4: missed |
| `narrow` with 200 dashboards | 0.35, 0.43, 0.49 | 0.35, 0.36, 0.48 | 0.5: missed |
| `reconnect` | 4.36, 4.39, 4.92 | 4.12, 4.37, 4.67 | 5: missed |
| Its backlog, M/s | 7.0, 7.2, 9.2 | 13.0, 13.8, 15.1 | |
| `vibration` | 5.38, 5.42, 6.45 | 6.40, 5.18, 7.57 | 5 |
| The Go client | 6.95, 6.64, 6.66 | 6.65, 5.98, 6.68 | 8: missed by both here |
| Two million sources, seconds | 2.8, 3.2, 3.1 | 5.1, 2.6, 4.0 | 5 |

`vibration` was worse in two pairs. One run of both at the same time, with a profiler, gave 3.80 against 3.62, and a quarter of each was the heap's first touch. That does not settle it.
On `narrow` the receiving node's handler is a sixth of the CPU. The rest is dashboards, and what three replicas spend on each row of 29 bytes.
