# `1y6m` kept readings for a year and six minutes

**Found by** an independent model's reading of the retention code.

**Cause.** Periods use Prometheus's syntax, where `m` is a minute. Only a total below one day was refused, so the half year that the operator meant expired.

**Fix.** A request must give whole days. Stored records are read as before.

**Test.** `TestRetentionPeriodIsWholeDays`.
