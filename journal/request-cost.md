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
