# One extreme reading made integrals fail after its expiry

**Found by** an independent model's reproduction on real processes, with the greatest float64, which some controllers send for "invalid".

**Cause.** A record whose integrals overflowed was stored without any. Queries then used the readings, until those expired.

**Fix.** Such a record stores its integrals times 2^-560, like its sum. They follow the others in their stream, under a combination of flags that earlier releases ignore, so no format version is needed. One record per extreme reading would have needed no new encoding, but a sensor that stays invalid would keep all its readings.

**Limit.** Final rollups that an earlier release wrote still lack them.

The journal also said that means overflow where only rollups remain. The test shows no such case, and the fix did not touch sums.

**Test.** `TestExpiryKeepsAggregatesOfExtremeValues`.
