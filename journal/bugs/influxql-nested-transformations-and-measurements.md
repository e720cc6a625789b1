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

**What remains.** A transformation of a subquery that has one too can have one more leading row than in `influxd`, as in 0.6.0. A `SHOW` whose condition matches no series asks every shard whether the name is a field.

**Tests.** `TestNestedTransformationsFillOneBucketPerLevel` and `TestShowMeasurementsPlansOnlyTheComparedSeries`.

## A fix of the extra row that was undone

InfluxDB computes one range for a whole statement. 8e3a0bde let the outermost statement with a transformation bound its subqueries too, and the differences from `influxd` fell from 366 to 109 of 1,792 statements.
An independent model then showed that this imports InfluxDB's defect: a `cumulative_sum` of a subquery's hourly differences lost its first hour, and with `fill(0)` added the counter's whole value, 1,001,679 in place of 240.
0.6.0 has both right. The extra row is a correct value, so the reference now lists it as a difference.
