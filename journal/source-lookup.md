# Retries on another node

## Problem

Nine nodes on one core carry 2.8 M `fleet` readings/s at 75% CPU. After a burst of 10 s, goodput stayed near 1 M/s for good.
A refused batch is retried on the next node, which has not cached its source IDs. That node logged rows with names, and learned the IDs only from a committed, first attempt.
Named rows rose from 230 to between 10,000 and 30,000 a second, and 16 to 40 leaders changed.

## Options

| Option | Why not, or what it costs |
|---|---|
| The leader numbers named rows before it appends them | Names still cross the network once, the leader resolves them under its mutex, and a timeout still teaches nothing. Not built |
| Read only the source keys, look them up, then parse | It saves the parse with names (55 ns), but a catalog does not know the order of fields in a line, which the fast parser needs. An invalid line would also reach the directory. Not built |
| **Parse with names, look the keys up at the leaders, number the rows** | One more round trip for a request with an uncached source, also if that source is new |

The lookup is a proposal that is never appended, so it needs no routing or retries of its own. Its IDs need not be current, because the name checksum protects every append.
The answer lists all fields of a source, so one request teaches the slow sensors too. The request then passes the write window again, which had not counted it meanwhile.

`BenchmarkSecondNode`, ns per reading on the receiving node with the leader's answer, on a busy machine:

| | Uncached | Cached |
|---|---|---|
| Each source merged into a layout, as for a resolution | 218 | 40 |
| A source with a known set of names takes the shared dictionary directly | 150 | 35 |

So a node's first request for a source still costs about 115 ns per reading more than later ones, once. Replicas pay nothing more.

## Found by an independent model's test

It sent the same random writes and deletions to three nodes and to one without lookups, and compared every response and reading. No final response or reading differed, but it found three regressions.

- **The bound of the answer did not count the names of its last source.** For a source with 240,000 names of 1 KB, a write of one field took 6 s and caused two elections (`TestDescriptionsCountFieldNamesAgainstTheLimit`).
- **Remote write took quadratic time for a wide source,** because it caches one series at a time and each lookup listed all fields. 2,000 requests for the 40,000 series of one source took 12 to over 20 s, against 0.6 s without lookups.
  A source with more than 4,096 fields is no longer described, and its uncached rows keep their names: 1.3 s, on a busier machine (`TestWideSourceIsDescribedWithoutFields`).
- **Rows that a lookup had numbered regained their names only from the cache,** which learns nothing while it is full or after an outdated ID. After a deletion, one request in 2,300 got a needless 503.
  The part now keeps its lookup (`TestRowsOfALookupRegainTheirNamesWithoutTheCache`).

## The rest of the loss

Each row adds to the one before. The figures are from seconds 25 to 34 after a burst of 12 M/s, three runs each on a quiet 32-core machine, alternating with another row.

| | Goodput, M/s | Refusals per second | Leader changes |
|---|---|---|---|
| 0.5.0 | 1.05, 1.10, 1.21 | 200 to 1,200, because slow commits delay each by 3.5 s | 16, 25, 40 |
| Lookups | 1.59, 1.89, 1.97 | 2,000 to 7,000 | 0, 0, 16 |
| Three refusals per started write, and the shared dictionary | 0.60, 2.47, 2.69 | 1,000 to 1,400 | Not recorded |
| Waiting inputs share their outputs | 1.71, 2.51, 2.74 | The same, and a fifth fewer frames | Not recorded |

The first run of the last two rows was one in which every variant was slow.

- **Lookups alone lowered goodput during the first 15 s.** Commits stayed fast, so nothing slowed the clients, and each admitted body came with 10 to 25 refused ones.
  A fixed rate of refusals per core fails when a node has a ninth of one. The permits follow what the node really starts.
- **The engine's mutex formed a convoy.** In a trace of one node, its eight frame readers waited for it during 78% of the time, and its holders were descheduled in `writev` for a quarter.

## Failed attempts

| Change | Result |
|---|---|
| The window's least latency does not rise during an overload. I took its drift for the cause of commits of 2 s | The window fell to 54 KiB, latency did not, and goodput fell from about 0.5 to 0.2 of the capacity. One run on a busy machine |
| A parsed request queues for 1 s longer | 1.34, 2.27, 2.92 M/s: within the noise |
| No delay of 3.5 s for refusals while commits are slow | 2.25, 2.33, 2.43 |
| The window never shrinks | 2.39, 2.65, 2.66 |
| A lookup may take the request's whole timeout | It left no time for a slow commit, which a test of the token check showed |

## What is left

The cluster no longer collapses, but it is not back to a normal p99 within 34 s. The core is full throughout: a third of the readings still reach a node for the first time,
since nine nodes each learn 30,000 sources. The generator gives a batch up 15 s after its due time, and about a fifth of the acknowledged batches had been given up by then.
Draining that backlog in time needs about 5 M/s, against a capacity near 4, so the write path must get cheaper as well.

## Before the parser

The second option of the first table is now built too, for line protocol whose lines are mostly uncached. Its two objections had these answers:

- **The order of the fields.** A source takes the shared dictionary of its set of names, or else the catalog's order, which is that of its first lines. Later lines were parsed as fast as before.
- **Invalid lines.** The node asks the directory only for routes that a write would not change. A new turbine therefore costs one more call of the directory, and one lookup less.

| `BenchmarkSecondNode`, ns per reading, one pair | Uncached, before; after | Cached, before; after |
|---|---|---|
| `fleet` | 173; 92 | 32; 27 |
| `tidy` | 99; 52 | 19; 18 |
| `narrow`, whose cost is its keys | 1,070; 1,049 | 153; 145 |

`TestStarvedNodesDrainABurstWithoutLoggingNames` then showed two more faults.

- A gateway retries many batches at once, and each looked the same sources up: 21,000 and 44,000 lookups for 6,000 sources. Requests with the same first source now share one prefetch: 6,000 to 22,000, with half as many batches again.
- A request that had waited for the directory or a core, and not for the write window, omitted its lookup: up to 6,800 of 135,000 lines had names. Any delay of 100 ms now extends the lookup's deadline: up to 450.
