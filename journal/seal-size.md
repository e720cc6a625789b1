# Seal size

`tidy` at 4.1 M/s, three nodes with 120 replicas each on one 8-vCPU virtual machine. 55 s measured after 85 s; one node is killed and restarted at 125 s. No merges had started. Four machines each ran two sizes.

| Seal | Peak memory per node | Flush bytes per reading and replica | Restart until serving | Readings per CPU second, against the same machine's other size |
|---|---|---|---|---|
| 2 MiB | 590 MiB | 0.54 | 0.8, 0.9 s | +8% against 4 MiB; -5% against 8 MiB |
| 4 MiB | 870 to 900 MiB | 0.46 | 1.3, 1.4 s | -1% against 8 MiB |
| 8 MiB | 1,430 to 1,470 MiB | 0.40 | 1.8, 2.0, 2.3 s | |
| 12 MiB | 1,940 MiB | 0.36 | 5.7 s | -4% against 8 MiB |

CPU does not depend on the size in this range: smaller blocks cost more per value, but the memtable is warmer. Merges were not in these runs, and small seals need more of them.
Restart time is mostly first touches of memory, which cost up to 10 ms per MiB on these machines.

Catch-up bytes follow the flush bytes, since a follower downloads flushed segments. Only the newest four segments are spared from merging, so at 2 MiB (14 s of a shard at this rate) a 60 s gap
can reach into a merged file, and so does a five-minute query.

**Chosen: 8 MiB,** or the memory budget divided by the replica count if that is less. It was 12 MiB at first, which missed the 5 s restart target.
