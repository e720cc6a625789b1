# One memory budget and one cache type

## Problem

Memtables, write requests and query results each had a limit. Everything else had none, or a constant that ignored `--memory-limit`: eleven caches with six eviction policies,
the buffers of queries, connections, headers, forms, compiled patterns and the PromQL engine's own allocations. Each of those could kill a node.

## The budget

| Option | Result |
|---|---|
| One pool, with priorities between its users | Not built. A query that holds memory cannot give it back at once, so a write would be refused because of a query |
| A limit per class, which sum to 100% (chosen) | One class never causes a refusal in another. A node with few series cannot lend their 25% to queries |
| Refusing by the heap's size alone | Known only after a collection, too late for a burst. Kept as a correction: the live heap that no class accounts for shrinks the caches and holds back long queries |

Caches have no share of their own. They get what is left below 70% of the limit, at most 20%.

## The cache

All caches of a node act as one: a victim cache is drawn by size, then an entry at random, and an entry that was read since it was last drawn is spared once.
LRU and CLOCK have no hits on a cyclic scan that does not fit, and gateways and dashboards are such scans; that is why two of the old caches refused new entries when full.
The tests require hits on at least 30% of a cycle of 1.25 times the capacity, and that 100 entries in use outlast a scan of 25 times the capacity.
An unreachable cache returns its memory through a cleanup, so a shard's caches need no lifecycle.

The source cache of `ingest` stays apart, in the class `routes`: it is read without a lock once per line, and its entries are ordered for prefetching.

## Query buffers

`test/overload` drove this, with three nodes of 256 MiB on 20 shared cores. Each figure is the highest resident memory of a node in one run of the same mix.

| Version | Peak, MiB |
|---|---|
| Connections, forms and patterns charged; buffers not | 3,487 |
| Workers report the real size of their reader after each slice; long ranges wait where they enter | 298 |
| The runtime's limit leaves 32 MiB for the executable; helpers start only if they fit; large idle readers are dropped | 303 |
| Huge pages only for the lower half of a small heap; a worker is first charged what recent ones needed | 317, from headers; 214 on the nodes without them |
| Large headers arrive at one limit per second | 211 |

- **Wrong guess:** that a buffer's size follows from the range and the series count. The largest was a source's transposed memtable rows, 7 MB for two hours, which no plan shows.
  An estimate high enough for an unbounded range would refuse the many small queries that name no range.
- **Measuring after the slice is too late on many cores.** The heap profile had 130 MB of readers under a limit of 25 MB. Hence the charge in advance.
- **The first limits were too strict.** At 64 MiB, four concurrent verification reads got 503 or were aborted, in two fault tests. Buffers now have at least 24 MiB,
  a query that has begun may exceed the share by half, and up to four are never aborted.
- A third fault test found that running queries, which may exceed their share, kept out every request with a form, `retention set` included. The first 8 KiB of a form are no longer charged.
- Under an overload of long reads, some answers that have begun are still aborted in place of a 503.

## Slow clients

Refusing new connections at the limit would let 1,345 unfinished headers keep every gateway out. So the limit closes the connection with the greatest product of memory and waiting time.
Uploads and blocked answers hold memory of other classes, and are aborted in the same way once half of their class is in use.

Lowering the header limit to 64 KiB would have been simpler, but selectors of up to 1 MiB are documented, also for GET. HTTP/1.1 headers are charged as they arrive.
`net/http` offers no such hook for HTTP/2, which therefore has the lower limit. Evicted headers are garbage, and 300 clients produced it faster than the collector freed it; that needed the rate.

## Patterns and PromQL

Compiling a pattern cannot be interrupted, so patterns are measured first, from their text and then from their syntax tree. The estimate against the bytes that parsing a selector allocates, in MiB:

| Pattern | Estimate | Allocated | Retained |
|---|---|---|---|
| `[a-z]{1000}`, 30 times | 7.4 | 8.8 | 1.3 |
| `(.*a){500}`, 10 times | 60 | 6.7 | 1.1 |
| `\pL`, 500 times | 20 | 38 | 8.6 |
| 20,000 names in parentheses | 34 | 55 | 7.3 |
| `[a-p][a-p]` and 100,000 letters | 24 | 86 | 31 |

Operators are overcharged on purpose, because they also cost time for each label value.

`count_values` gives each new series room for up to 5,000 points. A bound from the number of input samples would refuse its ordinary use, a few states on many turbines.
So a pass-through function is put around its argument after parsing, and charges each distinct group and value before the engine creates the series.
The steps of subqueries are known from the syntax tree.

## Found on the way

One idle node in about ten had its whole memory limit resident right after the start (731 MiB of 1 GiB; 3.7 GB of 4 GiB). `make` clears an entire span if its first page has been used before,
and the huge page range is one span. It now comes from `strings.Builder`, which does not clear.

## Headroom for the collector at the limit

The tiered fault tests run nodes with `--memory-limit 64MiB`, and their last checks kept timing out behind "long_query requests … have queued". That was first blamed on a busy machine, which only made it worse.
A profile of such a node on a quiet one showed 72% of its CPU time in the collector's mark workers, and 13% in sweeping.

The runtime's limit was 56 MiB. Stacks and metadata took about 12, two zstd encoders 8, pooled reply buffers up to 8 and the ballast 4, and queries may take 24 or more. Once the live heap reaches the limit,
each collection starts as the last one ends. Go caps that at half of the CPU time, but idle mark workers do not count. Writes slow down, queries are paced, and so they hold their memory longer.

After each collection, the limit is now at least the live heap, the runtime's overhead, 12 MiB, and the 3% that the runtime subtracts for its heap goal. That changes nothing until a node is that close to its limit.
The three seeds of `TestRandomFaults` took 3,767 CPU seconds before and 2,641 afterwards, in one run each. The last check still failed once, so this was not its only cause.

## Blocks with many fields

[The bug](bugs/wide-blocks-exceed-the-memory-limit.md) is that a block's memory follows its columns, which no limit counted.

| Option | Why not, or why |
|---|---|
| Count a column as 20 values, so that blocks end earlier | A block has at least one row, and existing files keep their blocks |
| Merge fewer inputs | Two inputs and the output still take 60 MB at 65,536 fields, and grow with the fields |
| 16 bytes for each unread column | 32 inputs of 262,144 columns would take 128 MiB |
| End the output block with each pass | Blocks would never grow, so the files of wide sources would |
| **Open 2,048 columns at a time, and put the output's values beyond 4,096 columns in a flat list** | Chosen. The blocks end where they did, so the files are as large as before |

A wide block's header is parsed once for its row sizes and once per pass, and with deleted or expired rows once more, to find the timestamps that keep a value.
The position of a pass in a column now follows from the column's presence set, which removed an array per input.

`BenchmarkWritePath` with 40 seals, alternately on four shared cores, shows no change beyond its noise. In ns per reading:

| | Before | After |
|---|---|---|
| Merge, `fleet` | 9.5, 12.3, 14.3 | 12.4, 11.3, 13.4 |
| Merge, `narrow` | 69, 80, 75 | 72, 88, 71 |
| Flush, `fleet` | 14.5, 23.4, 23.1 | 16.1, 20.8, 20.5 |
| Flush, `narrow` | 107, 148, 146 | 136, 154, 162 |

That table is from before blocks above 1 MiB were read in parts, which costs each of them one more read of 32 KiB and was not timed.

## Earlier fixes under a hard cap, and at ten times the size

Six reproductions ran again on real nodes, on four shared cores, one run each. A sampler read each node's anonymous memory every 20 ms. At the original size it would have killed a node at the limit plus 3% and 12 MiB,
and at the larger size at three times that, so that a failure leaves a profile. The limit is 256 MiB, and so the cap 276, except 512 and 539 for the scoped query. Each cell has the peaks in MiB: anonymous, then resident.

| Case | Original size | Larger input | Peaks |
|---|---|---|---|
| A query with a scope of 100 selectors | 71, 103 | A pattern of 220 KB | 148, 180, with [503 for good](bugs/query-is-refused-for-its-own-patterns.md); now 46, 84 with 422 |
| | | 40 of the original queries at once | 107, 142; 35 got 503 |
| Tokens with long scopes | 195, 228 | 250,000 requests, stopped after 10 minutes | Resident 236. Each refusal sums the table, so the node used two cores |
| Catch-up by entries | 212, 249 | 5,000 MiB of entries, with strings that compress | 223, 255 |
| Refused turbines | 206, 240 | 20 million lines | 225, 259 |
| A rollup update of many series | 110, 143 | 30 days far apart, not 3 | 111, 144 |
| Stalled readers of `latest` | 208, 244 | 2,000 clients | 213, 252 |
| | | 3,000 strings per source | [Killed at 824](bugs/latest-row-of-large-strings-exceeds-the-memory-limit.md); now 171, 204 |

The last case first passed and later failed, during its writes. Whether a merge starts depends on a segment's hash, and [that merge](bugs/wide-blocks-exceed-the-memory-limit.md) took 490 MiB. So one passing run says little about background jobs.
