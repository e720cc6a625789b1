# InfluxQL took a field without readings for a float

**Found by** a model's comparison of InfluxQL's answers before and after an expiry, on real processes.

**How it showed.** Once all readings of a field had expired, `SHOW FIELD KEYS` called it a float. `mean(*)` gained a column for such a boolean or string field.

**Cause.** The type came from the newest reading, and was float without one.

**Fix.** Rollups keep the type of their last value, so a field without readings takes that. A field without rollups either is omitted, as InfluxDB omits one whose shards have all expired.

| Option for a field without readings and rollups | Why not |
|---|---|
| Call it a string, since only strings have no rollups | Wrong for numbers below the rollups floor, and for a series of staleness markers |
| Store each series' type | A change of the format that knows nothing about what has already expired |

**Cost.** One more read of daily rollups for every 500 fields without a reading. Other statements are unchanged.

**Test.** `TestExpiredFieldsHaveTheTypeOfTheirRollups`.
