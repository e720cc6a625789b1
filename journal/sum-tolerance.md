# One tolerance for sums

**Problem.** Three known issues remained after several rounds of making canceling sums exact, and each round had caused the next. Their errors were about 6e-18 of the sum of the magnitudes of their terms.
Sums that counted as correct have larger errors, so the issues came from a missing contract.

**Decision.** Sums and integrals are within 1e-10 of the sum of the magnitudes of their terms. `TestSumsAndIntegralsAreWithinTheTolerance` compares random series and groups with rational arithmetic,
from the memtable, from rollups, and after the readings have expired. A native grouped query has one pass. The compensation within a series stays, since Prometheus has it too.

| Option | Result |
|---|---|
| A tolerance of 1e-12 | Too tight. Equal terms round in the same direction, and a year of 10-minute readings with a short `max_gap` is 52,560 plain additions. `TestIntegralOfAYearOfEqualTermsIsWithinTheTolerance` has an error of 1.4e-12. 1e-10 bounds 900,000 additions |
| Further passes for groups that cancel | Built, and removed; see below. They were in 9e1f934 |
| One pass for PromQL too | Tried. Two of Prometheus's conformance cases failed: `sum` and `avg` of 2, 8, 1e100 and -1e100. So a PromQL group that cancels is still requested again by series, without remainders |
| An exact accumulator in every rollup and partial result | Not built. Up to 24 more bytes for records of 31 to 53, and it cannot repair stored rollups |

**Cost.** Decimals of different series can leave a residue of one ulp, and a term below the tolerance can vanish from a group.
A 0.5.0 coordinator still sends its filter. Nodes ignore it, which that release allows, and it then keeps the rounded series.

## The removed passes: each series was rounded before its group added it

**Found by** an independent model's comparison of queries with an exact model, with readings of 1e17.

**Symptom.** With 9e8 and 1e-8 in one series and -9e8 in another, the group's sum was 0. Means and integrals had the same error.

**Cause.** A canceling group was requested again by series, but each series sent one float64, and a plain sum unless its own readings canceled.

**Fix.** The request names the canceling buckets in a Bloom filter. For those, a node reads each series again, and also sends the exact sum minus the rounded one.

- Up to 262,144 readings in such buckets, the second pass asks for these remainders at once.
- Beyond that, a third pass asks only for the buckets whose total is under a millionth of one series' sum.
  An earlier estimate had rejected the fix, since a year of zero-mean noise from 30,000 turbines would read 2e12 readings. But noise cancels within each series: the fleet's sum typically exceeds that of any one series.
- PromQL is unchanged, because Prometheus rounds each series too.

| Rejected, by reading | Problem |
|---|---|
| Request the raw readings, which every release can send | They cross the network, and a partly expired range lacks some |
| Name only the times of the buckets | One canceling turbine in a query by turbine would read all readings of the fleet |
| Use the remainders that arrive | With 0.1 on an upgraded node and -0.1 on another, 0 would become -6e-18. A bucket needs those of all its series |
| Add the remainders as they are | They are rounded too, so decimals that cancel could leave 1e-33. A total within that error is 0 |

**Cost.** One node on three cores of a busy machine, 1,000 series of 3,000 readings in 50 groups, 1,000 steps, three alternating runs:

| Buckets that cancel, of 50,000 | Before | After |
|---|---|---|
| None | 0.28 to 0.33 s | 0.28 to 0.46 s |
| 54, in zero-mean noise. Before, only one of them was exactly 0 | 0.88 to 1.28 s | 0.91 to 1.36 s |
| All | 0.73 to 1.12 s | 3.9 to 4.2 s |

The coordinator needs 160 more bytes for each canceling bucket. A long bucket whose series cancel each other is read from its readings, like a single series that cancels.

**Checks.** With every grouped bucket sent through the new path, the tests of `query` and `promapi` passed. In rolling upgrades from ef75215 and 3d44c85 on real processes,
every node gave the earlier answers until the last node was upgraded, and then the exact ones.

**What remains.** A bucket that a write makes cancel between two passes of one query keeps the rounded series in that answer. So do sums that need scaling against overflow.
A sum and its remainder hold about 30 digits together.

**Found on the way,** by reading: each pass had the whole `timeout`, so a canceling query could take twice as long as it allowed. The passes now share it.

### Regression: opposite values in different notations did not cancel

**Found by** an independent model's test of the fix. The group sum of `1234.56` and `-1234.5599999999999`, which read back as exact opposites, was 5.5e-14.

**Cause.** Line protocol stores the first as a decimal and the second as a float64. `DecimalSum` took the decimal's exact value, so only that series had a remainder. One series with both values had the same error.

**Fix.** `DecimalSum.AddNumber` passes every float but a short decimal through `row.CompactFloat`, so a term depends only on the value that reads back.

**Cost.** One conversion per such reading in a canceling bucket or rollup, not measured. Decimals of 16 digits, and some of 15, are now added there as their float64 values.

### Values from outside the bucket cancel unnoticed

The same test found that a group's integral is 0 instead of 1e-8 if two series hold 9e8 and -9e8 from before the bucket. Earlier releases also give 0.
The coordinator detects cancellation from the extremes and means of partial groups, and their records lack `integratedSpan`.

**A regression,** found by an independent model's test: for a, b and -(a+b) as multiples of 2^-16, 26 of 1,000 group sums differ from 0, by up to 3.1e-13. They were 0 before.
It is the price of making 0.1 + 0.2 - 0.3 equal 0. Both errors are under one ulp of the largest reading, but the earlier one dropped whole small readings, so the fix stays.

### A failed attempt at both

999cc14 sent the span of held values as pairs of partial buckets that add up to 0, and added floats of up to 36 significant bits without converting them to decimals.
Both known cases became exact: a comparison with fractions went from 60 mismatches in 701,130 buckets to none in 531,740. An independent model's test then found three regressions, so it was reverted:

- Held decimals like 1200.1, 300.2 and -1500.3 had an integral of -3.4e-11 instead of 0, in 195 of 300 random triples. The remainders of integrals use the floats, and those of sums the decimals.
- Held 1e300, -1e300 and 5 gave 0 instead of 3,000, because a pair absorbed the scaled integral.
- One in 2^17 long decimals no longer canceled, not even against its own negation in another notation.

No rule for single values can serve both kinds: 0.1 must be a decimal beside 0.2 and -0.3, and a float beside a computed difference. Each series would have to send both remainders, in a new record.
