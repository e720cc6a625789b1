# Integrals, and sums of expired readings, were not compensated

**Found by** a model's review of the [fix for sums](promql-edges-and-cancellation.md), and reproduced with tests.

**Symptom.** The integral of 9e8, 1e-8, -7e8 and -2e8, each held for the same time, was 0. So was their sum once the readings had expired.

| Cause | Fix |
|---|---|
| A bucket's integral added rounded products | If it cancels, it is computed again with exact products. An interpolated edge uses rational weights |
| A rollup stored a plain sum and plain integrals | The builder keeps the readings of its open record, and sums them again if they cancel |
| Sums below the readings floor were never corrected | They are added again from the 10-minute records |
| A group added plain integrals | It compensates, and is requested again by series, like a sum |

**Check.** With the thresholds changed so that every bucket and signed record took the new path, the model tests of `query`, `rollup` and `store` still passed.

**Failed attempt.** Compensating every signed record at once raised the builder from 1 to 31 ns per reading.

**Cost.** The builder takes 1.6 ns per reading instead of 1.1, in a microbenchmark on a busy machine. Integrals also send the extremes. A bucket that cancels is read twice.
A grouped query with such a bucket runs again by series. An independent model measured 8 to 14 times the time: 29 s instead of 2 s for 60,000 series and 1,000 steps.

**What remains.** [A record's sum is one float64](rounded-rollup-sums.md). Rollups of earlier releases keep their plain sums.
[The rounding of each series of a group](../sum-tolerance.md) is within the stated tolerance.

**Tests.** `TestCancellationInIntegralsAndExpiredSums` and `TestCancellationInAnInterpolatedEdge` failed before.
