# Time in state from rollups

## Problem

`/api/v1/states` read every reading: 1.9 ms per day of a 2 Hz series, or 70 s for a year of 100 turbines by extrapolation. The target is 2 s.

A record is one run of a state if its extrema are equal, its sum is not NaN, and it has neither a staleness marker nor a gap above `max_gap`. But records leave strings out: a bucket of strings has no record, and a string among numbers leaves no trace.

| Proof that there is no string | |
|---|---|
| A flag in each record, and a record for each bucket of strings | Not built. String series would get records at every level |
| **A flag in the day's record** | Chosen. It is the unused value of the depth, so it costs no byte. An update of part of a day keeps the flag only if the day had it |

The flag says "no string", so any day without it, or without a record, is read from its readings. That covers older files.
A day of only strings now gets a marker. Without one, an update takes the day for new, reads only its modified buckets, and sets the flag wrongly.

## Measurements

`BenchmarkStates`, µs per day of one 2 Hz series with clock jitter, one run each on a loaded machine:

| Changes per day | Readings | Rollups | A year of 100 turbines, extrapolated |
|---|---|---|---|
| 1 | 1,906 | 147 | 5 s |
| 6 | 1,961 | 589 | 21 s |
| 24 | 1,856 | 1,267 | 46 s |
| 150 | 2,074 | 1,838 | 67 s |

**The target is missed.** Each change costs about 90 µs, of which 78% decodes the timestamps of the block that holds it. String states gain nothing.
Reaching it needs the changes themselves in the rollups, as a stream of times and values. That was not built.

## Tests

`TestStatesFromRollupsEqualThoseFromReadings` requires exactly the answers of a store that has only memtables. It caught all six planted faults: ignoring markers, NaN, gaps or strings, setting the flag after a partial update, and omitting the markers of string days.
