# Entries for a paused follower exceeded the memory limit

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** With `--catch-up entries` and a paused follower, leaders with 256 MiB took 639 to 695 MiB.

**Cause.** `compactLog` kept `--entry-retention`, 1 GiB by default, and no class was charged.

**Fix.** Retained entries get what the memtables leave free of their class, and are charged to it. A follower that is further behind gets segments. The same run takes 245 MiB. Refusing the flags was rejected, since nodes that start today would not.

That bound is applied after each flush, and the memtables that grow until the next exceeded it: on a busy machine, 6 of 12 runs took over the permitted 276 MiB, and one took 301.
Entries now get half of what is free. Six runs took 238 to 253 MiB.

**Tests.** `TestRetainedEntriesStayWithinTheMemoryLimitAndAreCharged`.
