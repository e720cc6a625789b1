# Staleness markers in time-weighted functions

**Problem.** An independent model's test wrote 1,200 kW, and a staleness marker a minute later. With `max_gap=10m` the integral was 200 kWh instead of 20: aggregates skipped markers, and rollups did not record them.

**Decision.** A marker ends the held value, and no interval with a marker is interpolated. A rollup record absorbs the markers between its readings as two uncovered durations.
Other markers become a terminator record. Strings are still skipped, as documented.

| Option | Why not |
|---|---|
| Split records at every marker | A target that fails every other scrape would have a record per reading, at the level of days too |
| Drop the integrals of a record with a marker, so that the query descends | Final rollups have nothing below them, and a marker after a bucket's last reading needs a record anyway |
| New record types behind a format version | Final rollups that are written during an upgrade would lose their markers for good. Bytes after the last sum are ignored by 0.5.0, so they need no gate |
| Mark the derived rollups of 0.5.0 invalid | Every long query would read readings for hours. The set of outdated days affects only time-weighted functions, and the final rollups that are written meanwhile |
| Start the rebuild only once the format version is raised | Tried. An idle store plans its work only when its files change, so the rebuild never started |
| Mark old chunks instead of days | A bucket with only a marker has no old record at all |

**Cost.** Each replica rebuilds its derived rollups once, whether or not it has markers, at the rate of any rebuild. A series without markers stores no further byte.
Final rollups that 0.5.0 wrote stay as they are, since their readings are gone.

**Tests.** `TestStalenessMarkerEndsAValue`; `TestSumsAndIntegralsAreWithinTheTolerance`, whose random series have markers, deletions and overwrites;
`TestStalenessMarkersEndValuesInEarlierRollups`, on a directory for which 0.5.0 answers 86,420 kWh instead of 1,440.
