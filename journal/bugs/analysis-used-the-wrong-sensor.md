# An analysis used the wrong sensor, mean or time zone

**Found by** two independent models' tests of the manual's recipes and of queries, on the Kelmarsh log among others.

| How it showed | Cause | Fix |
|---|---|---|
| The availability recipe got 400 for 11 of 12 months. A silent inverter was filtered by its neighbor's status. A power curve lost turbines after expiry, or used a forecast | The sensor was the closest one *with a reading in the range*, and that test did not see rollups | The catalog gives the closest series. Data only decides between equally close ones, which is a refusal if two have some, and counts rollups |
| An event without a category took that of another code's event | Another source of the same log counted as a sensor of the turbine | With `end_field` it does not, unless labels name it |
| `T1` of two farms shared stops and sensors | A turbine was its shard key alone | The farm is part of it. A source without a farm fits any |
| A misspelled `end_field` left every stop open, and a misspelled `where` gave no rows | No shard can know that no other has the name | The coordinator searches the catalogs: before a query with `end_field`, and otherwise only after an empty answer |
| A north wind was binned at 180°, and north had the bins 0 and 360 | Steps had only an arithmetic mean | Directions have a circular one, from readings or rollups, on both axes |
| A UTC log by New York months had three times its downtime | One `time_zone` served the report and the ends | `end_time_zone`. `time_zone` stands in only where it has no other effect |

**Rejected.** Refusing equally close series in every range: a sensor whose tag has changed would need a label for ever, and the data cannot make the answer wrong there, only refuse it.
Guessing the ends' zone from the events' durations: a shift to the west looks like long stops.

**Cost.** The recipe of 0.6.0 needs `--end-time-zone` outside UTC. A source's own field hides another source's sensor also before its first reading and after its last.
A query with `end_field`, or with an empty answer, takes one more round through the catalogs. A source's own sensor no longer takes a search of the index.
On 100 turbines with 20 days, in three alternating runs against 0.6.0, `where` and a power curve took the same time, and bins of a direction 22 to 25 ms for 18 to 23.

**Tests.** `TestOtherSensorIsResolvedByFarmAndTurbine`, `TestEventsAreUnitedByFarmAndTurbine`, `TestStepsOfADirectionHaveACircularMean`, `TestTimeZoneIsAppliedOrRefused` and `TestEveryWayToAnAnswerAgrees`.
The recipe on the Kelmarsh log equaled a separate calculation in Python for 12 months, 3 zones and 3 queries, before expiry and kept after it.
Two tests had expected an empty answer for an unknown name, and now expect the refusal: the console's power curve, and `TestScopedReaderSeesTheClusterAsIfItHadNoOtherSeries`.
The dashboards' checker deletes sensors, and accepts that refusal only where its model's answer is empty.
