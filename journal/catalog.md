# The catalog and label index

**Problem.** A node holds 120 catalogs and up to 20 million series, in three shapes: 250 sources of 67 fields, 170,000 sources of one field,
and a few sources of thousands. Apply defines series under the node's event lock, so a reader must never hold it up.

| Option | Why not, or why |
|---|---|
| Go maps and a read-write mutex | A reader that is descheduled with the lock stalls every shard of the node. Maps of strings give the collector millions of pointers to scan. Not built |
| Roaring bitmaps for postings | One heap object per label value, and not safe to read during an append. With a label per source, most lists have one member. Not built |
| Shared field layouts (a trie of field sequences) | Ideal for uniform turbines, but fields are numbered in order of first appearance, so missing fields give each source its own path. Not built |
| **Append-only arrays without pointers, read lock-free** | Chosen. Dictionaries are open-addressing tables over a byte arena, and postings are lists linked backwards through one array |

The postings by field name at first doubled as the log of definitions; [dropping-series.md](dropping-series.md) says why they no longer do.
A selector reads the shortest posting list and tests the other matchers on each source's key; no lists are intersected.

`BenchmarkDefine`, one run on a 32-vCPU AMD EPYC machine at low load:

| Shape | Per series | Bytes allocated per series, growth included |
|---|---|---|
| 250 x 67 | 315 ns | 78 |
| 170,000 x 1 | 1,538 ns | 514 |
| 4 x 4,000 | 933 ns | 208 |

Two million series of the first shape take 0.6 s; of the second, 3 s, which misses the aim of 1 s. Its profile is flat (hash lookups 22%, array growth 12%), so it was left.
