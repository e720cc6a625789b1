# The console's time in state misjudged the covered hours

**Found by** an independent model's test of the fixes in console-defaults.md, which caused both.

| How it showed | Cause | Fix | Check in `test/console/defaults.js` |
|---|---|---|---|
| An outage of five days counted as Run, without a warning, for a sensor that had just returned or was hourly | One hour had too few readings to look periodic, so the sensor got the gap of 10 years | The sample continues before that hour, and across an outage, until it has 8 readings | `checkOutageOfSparseStatus` |
| After `end-series`, half of a turbine's hours were unknown for ever | Every series counted for the whole range | A series counts until its staleness marker, and not at all beside a later series of its turbine | `checkEndedSeriesHasNoUnknownHours` |

**Cost.** Up to 4 more small requests for each sampled series with fewer than 8 readings in its last hour.

**Replaced check.** `checkIncompleteBuckets` in `values.js` had gone from 10 s to 2 s for "Silent after". It uses 10 s again, with 10 more seconds of the punctual farm, and also checks the second at which the silent farm leaves the mean.
