# The sum of a rollup is rounded once

**Found by** a model's review of the [compensated sums](cancellation-in-integrals.md). It remains where the readings have expired, within [the tolerance](../sum-tolerance.md).

**Symptom.** With 9e8 and 1e-8 in one rollup of 10 minutes and -9e8 in another, the sum is 0.

**While the readings are retained,** a bucket that cancels is summed from them. That holds for a series (`TestRoundingOfARollupDoesNotShowWhileItsReadingsAreRetained`).

**No query can fix it afterwards.** The readings 9e8, 1e-8, 0 and the readings 9e8, 2e-8, 0 encode to the same bytes.

**Attempts within the present format.** Both were prototypes around the real builder and encoder, run on one day at 2 Hz of noise around 1,500. Both were discarded.

1. Recover the readings from a record's first, last, minimum and maximum. That gave the missing 1e-8 of the known issue's test, whose record had two readings, but applied to none of the day's 144 records.
   The test now has a record from which nothing can be recovered.
2. Start a new record wherever the sum would be rounded, since a bucket may have several. Rollups of float64 would then be larger than their readings. It would help neither stored rollups nor integrals.

| Readings | Records | Bytes | Records if split | Bytes if split |
|---|---|---|---|---|
| Two decimals | 144 | 4,436 | 144 | 4,436 |
| float32 | 144 | 5,246 | 557 | 21,909 |
| float64 | 144 | 7,560 | 109,064 | 2,844,778 |

**What is left to try** is a remainder beside the sum and each integral, in a new file format. By arithmetic it adds up to 24 bytes to these records of 31 to 53, and it helps only later rollups.

**Test.** `TestCancelingTermsAreWithinTheTolerance`.
