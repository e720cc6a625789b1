# InfluxQL's field types took one read per ended series

**Found by** an independent model's timing of InfluxQL against 0.6.0, on real processes. It was a regression of [the fix for staleness markers](influxql-types-markers-and-tags.md).

**How it showed.** After the series of 10,000 turbines had been ended at different times, `SHOW FIELD KEYS` and any `mean(*)` of that measurement took 1.2 s instead of 12 to 17 ms.

**Cause.** A field has the type of its newest value. Each series that ends in a marker was read again, one marker time after the other, although only the newest value of a field counts.

**Fix.** The markers are visited from the newest, and one is skipped once all its fields have a value that is at least as new. The same statements take 34 to 53 ms, against 17 to 33 ms for 0.6.0 on a busy machine.

**What remains.** `last` needs each series' value, so it still takes one read per distinct marker time: 0.3 s instead of 0.05 s for that fleet. So do the types, if all series of a field were ended long after their last values.

**Test.** `TestFieldKindsReadNoEndedSeriesThatCannotBeTheNewest` took 53 reads without the fix.
