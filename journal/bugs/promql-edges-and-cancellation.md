# A window edge's millisecond, and cancellation in sums

**Found by** a model's reading of the journal. No code was changed.

**Two readings in an edge's millisecond** were counted in the right window (`TestReadingsInTheMillisecondOfAnEdgeShareAWindow`). Rollup files keep the readings of a bucket's first millisecond apart.
By the code, the exception remains for the archives of earlier releases, which did not record that. This was not reproduced.

**Cancellation stays open.** The shards sum in plain float64, and fall back to the engine's compensated sum only above a magnitude of 1e9. So `sum_over_time` of 9e8, 1e-8 and -9e8 is 0, where Prometheus gives 1e-8 (`TestKnownIssueCancellationInASum`).
The error is at most the rounding of the largest reading, per addition. Without the threshold, every window of a signed sensor whose sum is near zero would be read again from its readings. That was not tried.
