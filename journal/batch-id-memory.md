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
