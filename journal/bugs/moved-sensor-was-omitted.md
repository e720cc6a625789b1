# A sensor that had moved to another source silently dropped its turbine

**Found by** an independent model's test of the fix in analysis-used-the-wrong-sensor.md, which caused it.

**How it showed.** A turbine sent `status` in `scada` until ten days ago, and in `plc` since. A farm's energy with `where` was 24,000 of 48,000 kWh, with status 200. One stray line had the same effect.

**Cause.** The catalog alone chose the closest series, whether or not it had data.

**Fix.** The choice stays, but `checkSensorUnmoved` refuses the query if selected readings lie outside the span of the chosen series' data, and a more distant series without a conflicting tag has data there.
That also covers a range that contains the move, which 0.6.0 answered wrongly. Using the distant series was rejected: nothing tells a successor from a forecast beside a failed anemometer.

**Cost.** Such a turbine needs a label in the condition, and a range that contains the move needs two queries. A source's own sensor takes a search of the index again, as in 0.6.0. Data is read only if that finds an alternative.
A sum with `where` over 3,000 turbines had medians of 27 and 25 ms with the search, and 25 and 25 ms without, in two series of 21 runs on a loaded machine.

**Left.** A silence between two readings of the chosen series counts as an outage, even if the sensor was in another source meanwhile.

**Test.** `TestSensorThatHasMovedToAnotherSourceIsRefused`, from readings and from rollups.
