# The route cache held three elements per turbine

**Found by** an independent model's test of 12 real nodes with `--memory-limit 64MiB` and 100,000 turbines, which kills the majority of the metadata group.

**Symptom.** The outage raised the peak of the node that takes the writes from 78 to 92 MiB, of which 32 were pages of the executable. With over 349,000 turbines, a scan overflowed the cache.

**Cause.** A scan stores a turbine's route under the key of reads, that of writes without a farm, and that with its farm. Each was an element of a map: 19 MB in all.

**Fix.** Keys of one turbine with one route share an element of the same size, and the cache still answers as a map would. During an outage it may hold twice `--directory-limit`, if that exceeds 1,048,576.
The outage no longer raises the peak, and the anonymous memory peaks at 46 MiB. Outside an outage, the same memory holds twice as many turbines.

**Cost.** A miss takes a second lookup, in a map that usually has only farms without turbines.

**What remains.** The peak with the executable's pages was 84 MiB in that run, before the outage too, where the limit allows 78. Those pages were 38 MiB, and vary with the page cache. The kernel evicts them under a
container's limit, so a node of 64 MiB reserves only 8 MiB for them. Reserving all would leave the heap less than the 24 MiB that queries may take.

**Tests.** `TestScanOfTheLargestDirectoryTakesOneElementPerTurbine`, `TestRouteCacheAgreesWithAMap`.
