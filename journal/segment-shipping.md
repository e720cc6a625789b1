# Every replica encodes, or the leader ships

Each replica flushes and merges the same rows, so two thirds of that work is redundant. The alternative is commit 7662115 (`SENSORLOG_EXPERIMENT=ship`): a follower
freezes at the seal as usual, but downloads the leader's flushed and merged segments through the repair path. It flushes by itself only if a second memtable freezes meanwhile.

`tidy` at 4.1 M/s, three nodes on one 8-vCPU virtual machine, 105 s, with a 1 MiB seal so that merges occur. That seal about doubles the flush bytes, which favors shipping. One pair on each of three machines:

| | Every replica | Leader ships |
|---|---|---|
| Readings per CPU second | 2.34, 1.89, 2.05 M | 2.59, 2.13, 2.29 M (+11 to +12%) |
| Bytes between nodes | 2,801 MiB | 3,531 MiB (+26%) |
| Bytes written, WAL excluded | 1,095 MiB | 1,095 MiB |
| p99 | 36, 44, 38 ms | 36, 38, 37 ms |

**Chosen: every replica encodes.** At the default seal a flush is 12% of the CPU on `tidy` and 22% on `fleet`, which bounds the gain, before merges, at 8% and 15% less the
cost of the transfer. Against that:

- The three copies stop being independent. A bit flip in the leader's memory during a flush gets a valid checksum and replaces both good copies, and `verify` has nothing to compare.
- Between separate machines the network costs several times what loopback does. That was not measured.
- A follower's memory and WAL are then freed only by its leader's disk.

`narrow`, where a flush is 30% of the CPU, would gain most; it was not measured.

## Only the dense merge, checked by the receiver

A receiver that compares the leader's result with its own segments would keep the copies independent. `BenchmarkDenseMergeDesigns` runs both designs on two stores, with 64 memtables of `fleet`.
The transfer there is a copy without a socket, and nothing selects it in a cluster.

| ns of CPU per reading on a follower; three runs on a busy machine | |
|---|---|
| Its own dense merge | 12.3, 15.3, 15.0 |
| Reading, hashing, writing and installing the leader's file, 0.98 bytes per reading | 5.3, 5.9, 6.4 |
| The check: the digest of `verify` before and after | 91, 90, 95 |
| The floor of any check: decoding two copies, without a hash; twice the time of one | 12.3, 12.8, 13.7 |

**Chosen: every replica merges.** Decoding is half of a merge, so a checked copy costs more than the merge even with a free hash. An unchecked one would save at most 7 to 9 ns on each follower, about 3% of the steady state.
It would add 2 bytes per reading to the 8 between nodes, and a wrong bit on the leader would replace both good copies.
Digests that are stored at the flush cannot be added up instead, because a merge drops overwritten and deleted readings.
