# PromQL sums were wrong on days that 0.2.0 had expired

**Found by** an independent model's comparison of queries with an exact model, across an upgrade. It was a regression of [cancellation-in-integrals.md](cancellation-in-integrals.md), and in no release.

**Symptom.** `sum_over_time(power[10m])` was ±1000 where +500 and -500 cancel in each window. `avg_over_time` was wrong too.

**Cause.** A rollup of 0.2.0 includes the reading on its edge, which belongs to the previous window. The first pass splits it off. The second pass, which runs where readings cancel,
assigned the whole rollup by its first timestamp, and so summed a window that was 10 minutes later. No model test has such rollups.

**Fix.** The second pass assigns the first reading and the rest separately. Native buckets have the edges of rollups, and integrals refuse those of 0.2.0, so neither had the mistake.

**Cost.** None.

**Test.** `TestCancelingWindowsOverRollupsOfAnEarlierRelease`, on a store that 0.2.0 wrote. It failed before.
