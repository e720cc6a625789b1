# Batch IDs in bounded memory and time

## The table of recent IDs

**Problem.** The table held every ID for 10 to 20 minutes. 7 million one-line requests killed a node of 384 MiB, and 30,000 turbines that post twice a second would need 3.6 GB.

The table does two things: it refuses an ID with other content, and it proves that a young segment lacks an ID. At-most-once depends on neither, since without the proof
a lookup reads the segment. So a generation now also ends when it is full, and an entry is 16 bytes in place of 24. The general cache was not used: random eviction would void the proof.
A start stops refilling a full table.

## A clock that is stuck in the future

**Problem.** A batch is filed under its greatest timestamp. One sensor stuck at 2099 puts all batches of its gateway under one tick, so each of them searched every older segment.
It also raised the running maximum that ended the search for all other batches. With 1,200 segments, CPU per write rose 70 times.

| Option | Why not, or why |
|---|---|
| File under the median timestamp | Retention could drop the ID before the stuck reading. A retry across the upgrade would look in the wrong place. No help for a batch of that sensor alone |
| Record the batches' least timestamps per segment, too | A retry's rows differ from the original's after a partial refusal. No help for existing segments |
| **A Bloom filter per tick that at least four segments share, in the node's cache** | Chosen. No format changes, and it also serves a clock stuck in the past. 4 to 8 bytes per batch, up to a tenth of the caches' limit |

The ranges are now sorted by their start, so those in the future do not lengthen the search for the present.

With 1,200 segments of 500 such batches each, a lookup took 10.9 ms of CPU without the filter and 1.9 µs with it. The first one takes 170 ms. A batch with a present timestamp takes 50 ns.
In a run of one-line requests against nodes of 384 MiB, the class `series` stayed at 19 MB, and the peak resident size was 394 MiB.

## Millions of one-line requests

At 6d49849, one run each, with 120 shards, on a machine with a load of 90 to 180. A temporary client sent one line per request, each with a new batch ID, for 30,000 turbines in turn.
Before that, it wrote a reading under an ID and corrected it. Afterward it retried that first request on every node.

| | 7 million requests | 30,000 turbines, twice a second |
|---|---|---|
| Nodes | One of 384 MiB, on shared cores | Three of 3 GiB, with three cores each |
| Load | One field, 1,000 connections, closed loop | 67 fields, 3,000 connections, 60,000 requests/s |
| Acknowledged | 7,000,000 in 264 s | 4,200,000 in 70.7 s |
| Failed attempts | 0 | 0 |
| Readings of the first field, counted afterward | 7,000,000 | 4,200,000 |
| Peak resident size | 336 MiB | 1,323 to 1,342 MiB |
| Class `series` at the end | 20 MB | 144 MB |
| p50 and p99 | 31 and 124 ms | 0.7 and 3.8 s, from the due time |
| The retry of the first ID | 204, and the correction stayed | The same on all three |

The second run had the real rate, but fell seconds behind at times, with the nodes at half of their cores. So it shows the memory, and not that this rate has a good latency.
Its duration is extrapolated. A generation of the table holds 1.7 million IDs at 3 GiB, so the run filled two and a half, and the table does not grow after two. The window for 422 is then 28 to 56 s.
Memtables held 527 MB of their 1.2 GB at the end, so a longer run may be up to 0.6 GB larger. Hours of merges and 30,000 open connections were not run.
