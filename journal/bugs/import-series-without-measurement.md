# A backfill copied series that have no measurement

**Found by** an independent model's reproduction on real processes. History for Prometheus series went to a second copy under the file's name.

**Cause.** The check selected only series with a measurement, and no flag could have named none.

**Fix.** It selects all, and advises `--measurement ""`, which now means no measurement.

**Cost.** An empty `--measurement` no longer means the file's name.

**Test.** `TestBackfillContinuesSeriesWithoutMeasurement`.
