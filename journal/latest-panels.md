# Latest-value panels: the floor of JSON, and a compact format

This continues [panel-cost.md](panel-cost.md) and [query-cursors.md](query-cursors.md). Farm and turbine panels were 38% of the CPU time on `fleet`, and the aim was 100 ns less per reading with unchanged answers.
**That aim is missed: JSON gained about 17 ns.** Nearly half of what remains is the kernel's. The [compact format](../docs/queries.md#the-compact-format) gains about 80 ns, and compression is in [cheap-compression.md](cheap-compression.md).

## Whole runs

The full `fleet` with 1,000 dashboards; three nodes shared three cores of an AMD EPYC virtual machine whose load average was 50 to 90. Each run was 35 s after a warm-up of 20 s, so without merges.
The figures are ns per acknowledged reading over all nodes, from `perf record` with the kernel, in three alternating rounds. The panels hold 1.7 series per reading.

| | 744f465, JSON | Now, JSON | Now, `--compact` | Now, `--gzip-dashboards` |
|---|---|---|---|---|
| Latest-value queries | 173, 161, 193 | 147, 169, 173 | 89, 99, 94 | 140, 142, 156 |
| The line scanner, which did not change and shows the machine's speed | 17.0, 16.7, 18.6 | 16.9, 18.3, 18.8 | 17.3, 17.9, 17.4 | 15.7, 16.2, 17.3 |
| **Latest-value queries, scaled to 17.3 for the scanner; mean** | **174** | **157** | **92** | **154** |
| Sending, of all answers | 79, 72, 85 | 69, 80, 83 | 15, 18, 17 | 15, 15, 18 |
| Printing and compressing | 30, 29, 34 | 29, 32, 33 | 26, 28, 27 | 78, 81, 86 |
| The store | 37, 37, 42 | 30, 32, 33 | 30, 32, 31 | 28, 27, 30 |
| Copies between the store and the printer | 6, 6, 8 | 3, 4, 4 | 3, 4, 3 | 3, 3, 4 |
| Million readings per CPU second; the new program has other changes too | 2.21, 2.25, 1.98 | 2.53, 2.33, 2.14 | 2.94, 2.68, 2.81 | 2.56, 2.71, 2.49 |
| A farm's p99, ms | 64, 109, 104 | 47, 53, 64 | 25, 39, 26 | 36, 31, 31 |

## JSON

| Change | Its own gain, from the same profiles |
|---|---|
| A shard's result reaches the printer as one batch, which refers to the lists of names. It was copied into pages, names included, and again to be held back | 3 in copies, and about 3 in turns on the core, which were taken per page |
| An entry keeps its readings in the order of the names, and bounds on their timestamps, so a query copies them as memory | 3. Applying a row costs 1 more, for the lookup of each field's slot |
| The chains of new rows of 16 sources are followed in step, so that their cache misses overlap | 4, and 1 in prefetching |

The guarantee is unchanged: the worker holds the batch back until its shard has been read, so damage in mid-shard only drops it. A result above 4 MiB continues as pages.
Printing from the entries themselves would save the one remaining copy, about 3, but another query could advance an entry in mid-shard.

| Tried | Result |
|---|---|
| Pieces of 256 KiB and of 1 MiB, on one node each | Sending 74 and 76 against 67 for 512 KiB; printing 26 and 30 against 27. One run |
| CUBIC in place of BBR, on one node | Sending 66 against 70 and 73. I had expected 15, from the pacing timer's share. Not kept: it is the operator's choice |
| Entries stay current for one idle flush in place of two | None. Searches are 1.5 after three minutes, and 6 in the short runs above |
| A branch for the jumps in a row, so that no store address depends on its bytes | 3.1 against 3.5 ns per value in a microbenchmark with regular jumps. Not kept: sensors that report on change make them irregular |

Rejected by arithmetic:

- **Keeping the text of unchanged sources,** 44% of those in panels. It would save about 18, and cost about 16 for writing 165 bytes per series to cold memory and sending them from there.
- **Updating entries when a write is applied.** Each replica would touch 1.4 KB of cold entry for every row, also of farms that nobody watches. Applying them on demand costs 12.
- **Skipping rows that a later one supersedes.** A row does not show its set of fields without a pass over its values, which is most of the cost.

Sending is 0.24 ns per byte here. The copy is a sixth of it; the rest is per packet of 64 KiB, and waking the reader. Only fewer bytes reduce it.

## The compact format

| Option | Verdict |
|---|---|
| Binary, with the kinds and bits as they are stored | An estimated 12 less, since nothing is printed. Rejected: the decimal kinds would become public, and no client could read it without a decoder |
| JSON with each source's names | 25 bytes per series more, an estimated 13 |
| **JSON with one list of names per answer, and runs of it per source** | 17.6 bytes per series against 175. A source needs 1 to 5 runs |

The first version printed more slowly than the long format, 20 against 12.5 ns per series in a microbenchmark on three real farms, because that has vector kernels. It now takes 9:
a kernel joins the values (about 4), another finds the distinct timestamps (about 1.5), and a shared list of names is encoded once per answer (about 3). Those gains are shares of two profiles.
A hash table for the timestamps collided regularly, since they differ by multiples of the sample periods, and so repeated them.

Only `latest` has the format. The other answers print a series' labels once for many rows.

## Between nodes

Latest readings were already packed, but a page repeated each list of names that differed from its first eight. Such a list is now an edit of an earlier one.
The test's sources, which each lack about two of 60 names, take less than a quarter of the bytes. A request says whether its coordinator reads edits; a cluster of two nodes of 0.5.0 and three new ones passed the data check.

## Tests

`TestFarmPanelCost` bounds, for each format, the allocations of the largest farm's panel (83, from 120), its bytes per series to the client and between nodes, its pieces, and the text that needs the general compressor.
