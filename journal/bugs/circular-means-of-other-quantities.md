# `bin_by` took circular means of sensors that are no angles

**Found by** an independent model's comparison of queries with 0.6.0, on real processes. It was a regression of [the fix for north winds](analysis-used-the-wrong-sensor.md).

**How it showed.** With `step`, an `azimuth_motor_power` of 2000 and 2100 W had the mean 250, on either axis. Its bin of 360 W was added to that of 0.

**Cause.** The rule for the names of directions also matches such sensors. In 0.6.0 that only gave their rollups more sums.

**Fix.** The values must agree with the name. A step has a circular mean only if its readings differ and are within ±360, and the bin of 360 joins that of 0 only if the series has no value in the next bin.

| Rejected | Why |
|---|---|
| Only names that end in the word for a direction | `Amb_WindDir_Abs_Avg` and `wind_direction_80m` would be binned at 180° again |
| A list of other quantities, such as `power` | It is never complete, and `direction_at_max_speed` is an angle |
| One decision per series, from its extremes | One error code such as 9999 would make the whole range linear. The first fix merged the bins that way, and an independent model showed that one such reading in 1,000 split north again |

**What remains.** A quantity with such a name that stays within ±360 still counts as an angle, as it does in PromQL and the console. That matters if it varies by over 180 within a step, or has values in the bin of 360 and none in the next.

**Cost.** Two comparisons per step. The bins are merged once per series, in place of a comparison per reading.

**Tests.** `TestStepsOfADirectionHaveACircularMean`, and for what remains `TestKnownIssueSmallQuantityWithTheNameOfADirectionHasACircularMean` and `TestKnownIssueSparseQuantityWithTheNameOfADirectionLosesItsBinOf360`.
