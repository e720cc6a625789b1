# Huge pages for the heap

The first profiles had `memmove` into fresh memory as the top user-space function, and a growing node spent about a CPU second per 100 MB. Memtables are
hundreds of megabytes that 120 shards touch in turn, so TLB misses stay after the growth ends. Distributions set transparent huge pages to `madvise`,
and the Go runtime gives no advice.

Advising the address range in advance does not work: the runtime maps it again as the heap grows, which drops the flag. So the node allocates its budget once
without touching it, advises that, and frees it for the heap to reuse.

`tidy` at 4.1 M/s, three nodes on one 8-vCPU virtual machine, with, without, and with again, in readings per CPU second:

| Machine | With | Without | With | p99 with; without |
|---|---|---|---|---|
| 1 | 2.35 M | 2.09 M | 2.39 M | 42, 43; 38 ms |
| 2 | 2.54 M | 2.17 M | 2.57 M | 43, 42; 42 ms |

The gain is 13 to 18%. The cost is a longer first touch, visible in the first seconds of a cold start, and about 5% more resident memory.

In the same profile, `append` growing each shard's entry slice by a quarter at a time took 8% of the CPU while memtables first filled. It now doubles.

## The executable

A query spends about 100 µs in code that it runs once, spread over 20 MB of text and 23 MB of type data and tables. `MADV_COLLAPSE` turns those mappings into huge pages of the page cache, in 0.14 s on a goroutine of its own.
In two clusters whose nodes differed only in that, such code took 11 to 16% less time, and the replicas' code 7 to 11% less ([method](cold-memory.md#method)). In three more, the text alone gained less.
In six later clusters, with the other changes of that entry, the query's code took only 8% less.

The resident part of the executable grows from 33 to 44 MiB, so only a node with a limit of at least 1 GiB does it, and subtracts 48 MiB from the runtime's limit. Other processes of the same file then map the huge pages too:
the overload test's nodes of 256 MiB peaked at 170 MiB instead of 164. It was measured on ext4 with Linux 7.3; a kernel without huge pages for files refuses the advice.
Copying the text to anonymous memory would work there too, but hides the symbols from profilers, and was not built.
