# A window edge's millisecond, and cancellation in sums

**Found by** a model's reading of the journal.

**Two readings in an edge's millisecond** were counted in the right window (`TestReadingsInTheMillisecondOfAnEdgeShareAWindow`). Rollup files keep the readings of a bucket's first millisecond apart.
By the code, the exception remains for the archives of earlier releases, which did not record that. This was not reproduced.

**Cancellation.** The shards summed in plain float64, and fell back to a compensated sum only above a magnitude of 1e9. So `sum_over_time` of 9e8, 1e-8 and -9e8 was 0, where Prometheus gives 1e-8.
`sum` and `avg` had the same threshold, and the native `sum` and `mean` had no fallback at all.

**Fix.** The test is now relative: the readings have both signs, and their mean is under a millionth of both extremes.

- A PromQL window is then summed from its panes, each of which is read once, so overlapping windows do not multiply the reads.
- A native bucket is read again, with decimals added by their mantissas, so that 0.1, 0.2 and -0.3 still give 0.
- A native group is requested again by series, and the coordinator adds those with compensation. A compensation term in the pages would have needed a new record, and one in rollups would not help the stored ones.

**A regression of the first version,** found by an independent model's test. It left a canceling `sum` or `avg` to the engine, which loads every series, so a fleet's mean yaw error got 422 if one step summed to 0.
PromQL's groups are now summed again like native ones, without keeping the series (`TestCancelingAggregationKeepsNoSeriesInMemory`).

**Cost.** Native sums and means now also decode and send the extremes. A signed sensor whose sum is nearly 0 is read from its readings, and a grouped query with such a bucket runs twice. Neither was measured.

**What remains.** A sum just short of the threshold can lose 6 of its 16 digits. A bound of 1,024 was rejected by arithmetic: a day of zero-mean noise at 2 Hz has a ratio near 1,700, so most days would bypass the rollups.
[The rounding of each series of a group](../sum-tolerance.md), and [integrals and expired readings](cancellation-in-integrals.md), were fixed later.

**Test.** `TestCancellationInASum` and `TestCancellationInANativeSum`. `TestDominantEdgeReadingIsNotSubtractedFromASum` catches the planted fault that [long-queries.md](../long-queries.md) left uncaught.
