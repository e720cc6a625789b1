# A scan of the shards emptied the route cache of a small node

**Found by** an independent model's test of real processes, which kills the majority of the metadata group.

**Symptom.** On 12 nodes of 64 MiB with 100,000 turbines, 21 to 97 of 100 known farms on healthy shards got 503, and needed 15 to 32 s of retries. With 256 MiB, 240,000 turbines and a cold cache, 188 of 240 did. No release has this regression.

**Cause.** [The route cache had been sized by the memory limit](refused-turbines-exceed-the-memory-limit.md), down to 131,072 keys. A scan stores three keys per turbine, and a full cache is emptied, so each scan discarded its own results.

**Fix.** While the directory is down, the limit is 1,048,576 keys on every node, as in 0.6.0. No turbine is assigned then, so the shards' catalogs bound the cache. Once the directory answers again, the next stored route empties a cache that is above its normal limit. All farms are written at their first request, in 1 to 2 s. Refused turbines take a node of 256 MiB to 239 MiB, as before.

Undoing the smaller cache was rejected, because those turbines then took that node to 296 MiB.

**Cost.** With 100,000 turbines, the 64 MiB node that takes all writes peaked at 90 MiB during the outage, where the limit allows 78. It took 84 MiB without the fix, and 91 MiB with 0.6.0.

**Later,** that peak and the overflow at 349,000 turbines were [removed](route-cache-holds-three-keys-per-turbine.md).

**Tests.** `TestSmallNodeKeepsTheScannedRoutesUntilTheOutageEnds`.
