# InfluxQL answered differently from InfluxDB

**Found by** two independent models' comparisons with `influxd` 1.6 and with an exact model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `end-series`, `ORDER BY time DESC LIMIT 1` had no row or false nulls, `last` of a string had no value, and `SHOW FIELD KEYS` called an integer a float | Three callers read only the latest reading, which was a staleness marker. One had a fallback | `visitLatestValues` reads such a series again, up to its marker, for all three | `TestEndedSeriesKeepTheirLastValuesAndTypes` |
| `mean(*)` lost a column while any turbine's newest reading of it was a string | The wildcard took the newest type | It includes every field that has a number | `TestNumericWildcardIncludesEachFieldWithANumber` |
| For a minute after a tag was deleted, a field of its name matched nothing | A cache of tags outlived the deletion | The cache is deleted; see below | `TestDeletedTagBecomesAFieldAtOnce` |
| `fill(0)` left nulls for the mean of an unknown field, and for booleans and strings | The type of the result was taken for that of the field | Five functions have a fixed type, as probing `influxd` showed | `TestFillWithANumberFollowsTheTypeOfTheResult` |
| `SLIMIT` with `ORDER BY time DESC` chose the last series | They were counted after the reversal | They are computed in ascending order, held, and written in reverse | `TestSeriesLimitCountsInAscendingOrder` |
| `GROUP BY time(7d) tz('Europe/Paris')` without a lower bound exceeded the memory limit | The shards' buckets divided every offset since 1677, and local mean time has odd seconds | If that makes them no multiple of 10 minutes, one more read finds the first month with data | `TestTimeZoneNeedsNoLowerBound` |
| A regular expression on long strings ignored `timeout` | A row counted as a few units of work, whatever its text | Each matched byte counts | `TestRegularExpressionOnAFieldEndsAtTheTimeout` |

## Tags without a cache

The first fix looked up the tags on the statement's own shards before each read. `TestPanelsReadEachShardOnce` refused it: every panel took two reads.
A condition such as `turbine = 'a'` matches only series that have the tag, so any result proves the assumption. Only an empty result is now checked, and evaluated again.

**Cost.** An empty panel takes three reads of its shards. A comparison that also matches series without the tag, such as `!=`, takes one more read of the statement's shards, and two more in a subquery.
A compared field takes one more, empty, evaluation. Series that end in a marker take one read per distinct time of the markers.
