# Nested transformations and `SHOW MEASUREMENTS` differed from InfluxDB

**Found by** an independent model's comparison with `influxd` 1.6.7.

| How it showed | Cause | Fix |
|---|---|---|
| `difference(difference(mean(x)))` had one more row, at the start of the range | Each level read one more bucket before the range | As observed in `influxd`, all levels together read at most one, or the length of a `moving_average` |
| `SHOW MEASUREMENTS WHERE turbine != 't1'` or `turbine = ''` listed measurements without the tag. `AND` needed one series with both tags | The condition selected series | Each comparison selects measurements, by all values that they have for the tag |

Of 287 statements, with all pairs of seven transformations and of 13 comparisons, 285 now equal `influxd`. It refuses the other two, which have the literal on the left.

**Cost.** `SHOW MEASUREMENTS` makes one listing per comparison, or two for a negated one, and asks every shard even if the condition names a turbine.

**Tests.** `TestNestedTransformationsReadOneBucketBeforeTheRange` and `TestShowMeasurementsComparesAllValuesOfATag`.
