# What is left on the read path

This continues [latest-panels.md](latest-panels.md). The aim was 3 million readings per CPU second on `fleet` with 1,000 dashboards.
**That aim is missed: one change was kept, which gains about 1.2%.** No remaining function of the read path has more than 3%, except the kernel's sending at 18%.

Three nodes shared three cores of a busy AMD EPYC virtual machine. One node ran the old program and two the new one. The figures are samples per node in 25 s of
`perf record`, of about 25,000 in all, from one run with 5 minutes of data unless stated. The nodes' totals differ too much by their writes to show the gain.

## Kept: a cache of selections

Searching the catalogs took 508 samples on the old node, and 201 and 209 on the new ones. A shard's result of at least 16 sources is cached by its selectors, and is valid
while the store's generation, the catalog's mark and its number of series are the same. The catalog publishes its counts after the definitions, so a search that began at a version has seen all of that version.
An [earlier cache](dashboard-cost.md#deleted) was deleted for a gain below 1%, when the rest cost more.

## Tried, and not kept

| Idea | Result |
|---|---|
| An AVX-512 kernel that locates 32 values of a row at once, for applying rows to entries | 284 and 291 against 281, with 7,500 turbines. A row is short, so the kernel's chain of dependent permutations is exposed |
| The same over a list of rows, storing one window's values while it locates the next | 7.5 against 8.0 ns per reading in a microbenchmark: about 0.3% of the total, for 300 lines of assembly |
| That kernel for `Row.Find` in the fleet mean | 66 against 86, with 7,500 turbines: about 0.2% |
| Loads before stores in `joinSeries`, and printing each distinct timestamp of a source once | Printing 1,844 and 1,858 against 1,870. I had guessed that loads waited for the addresses of earlier stores |
| A single series that misses the column cache in its first segment bypasses it in the others | A sensor's hour 896 and 954 against 1,045. A repeated panel would be cached one query later. Worth another run with a full hour |

With 16 minutes of data and 7,500 turbines, a sensor's hour was 10% of the CPU time: 1.7 in reading blocks, 1.5 in the memtable's chain of rows, 1.4 in cache lookups and insertions, 0.9 in decoding and 0.7 in printing.
A compact format for readings was not built, since it could save only a part of the printing and sending.
