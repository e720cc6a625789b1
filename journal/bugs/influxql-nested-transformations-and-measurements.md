# Nested transformations and `SHOW MEASUREMENTS` differed from InfluxDB

**Found by** an independent model's comparison with `influxd` 1.6.7.

| How it showed | Cause | Fix |
|---|---|---|
| `difference(difference(mean(x)))` had one more row, at the start of the range | Each level read one more bucket before the range | As observed in `influxd`, all levels together read at most one, or the length of a `moving_average` |
| `SHOW MEASUREMENTS WHERE turbine != 't1'` or `turbine = ''` listed measurements without the tag. `AND` needed one series with both tags | The condition selected series | Each comparison selects measurements, by all values that they have for the tag |

Of 287 statements, with all pairs of seven transformations and of 13 comparisons, 285 now equal `influxd`. It refuses the other two, which have the literal on the left.

**Cost.** `SHOW MEASUREMENTS` makes one listing per comparison, or two for a negated one. A negated one asks every shard.

**Tests.** `TestNestedTransformationsReadOneBucketBeforeTheRange` and `TestShowMeasurementsComparesAllValuesOfATag`.

## Two regressions of that fix

**Found by** an independent model's comparison with `influxd`, and its test beside a shard without a majority.

| How it showed | Cause | Fix |
|---|---|---|
| With `fill(0)`, nested transformations lost their first row, which shifted `cumulative_sum` | The bound also limited the buckets that are filled | `influxd` bounds only the read, and fills one bucket per level. So does sensorlog now. A subquery may read as far as an outer `moving_average` |
| `SHOW MEASUREMENTS WHERE farm = 'f1'` got 503 while any shard had no majority | Its extent was all series of the measurements | The extent is the union of the series that the comparisons read |

**What remains.** A `SHOW` whose condition matches no series asks every shard whether the name is a field.

**Tests.** `TestNestedTransformationsFillOneBucketPerLevel` and `TestShowMeasurementsPlansOnlyTheComparedSeries`.

## A transformation of a subquery that has one too

**How it showed.** It had one more leading row than in `influxd`, as in 0.6.0, and with `fill(0)` other first values.

**Cause.** Each subquery had a bound of its own. InfluxDB's `query/compile.go` computes one range for the whole statement, from the outermost columns and interval.

**Fix.** The outermost statement with a transformation sets `readBounds`, which its subqueries inherit. It costs no read.

**Rejected.** Taking the bound from the outermost statement even if it has no transformation. All 1,792 compared statements then equaled `influxd`, against 1,426 before.
But a `sum` of a subquery's hourly differences lost its first hour, which 0.6.0 includes and `TestGeneratedQueriesMatchInfluxDB` expects. The reference lists that difference.

**Test.** `TestTransformationBoundsTheReadsOfItsSubquery`.
