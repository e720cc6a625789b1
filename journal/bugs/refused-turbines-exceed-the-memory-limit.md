# Refused turbines filled the directory beyond the memory limit

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** A sender put a unique ID into the tag `turbine`. Although 354 of 400 requests got 400, a node with 256 MiB took 354 MiB, and 472 MiB during the rebuild.

**Cause.** The directory assigns a name before its shard can refuse it. The limits of the table (2 million entries) and of the route cache (1 million keys) did not depend on the memory.

**Fix.** The default of `--directory-limit` is one entry for each 512 bytes of `--memory-limit`, which is an eighth of it, and the route cache starts anew at a tenth. Both reach their earlier values at about 1 GiB. The same run takes 232 MiB, and 240 MiB in the rebuild. The first change alone gave 296 MiB. The 5% of the class `routes` were rejected as the bound: 210,000 turbines at 256 MiB would refuse fleets that fit.

**What remains.** An explicit `--directory-limit` is not checked against the memory. A cluster of small nodes with more turbines than the new default must set it to add any.

**Tests.** `TestChosenEntryLimitKeepsTheTableWithinAnEighthOfTheMemory`, `TestRouteCacheStaysWithinAnEighthOfTheMemory`.
