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

## Days that expire during the upgrade

Each replica writes its own final files. One of 0.5.0 omitted the markers and then dropped the readings, so it disagreed with its upgraded peers for good.

| Option | Why not, or why |
|---|---|
| Pause retention below format 6 | A controller or a leader of 0.5.0 raises the floors by itself |
| Omit the markers on all replicas for those days | They would agree on the wrong energy, although one of them had the information |
| Fetch all final files from the leader once | Years of files, and the leader may be the replica without markers |
| A field in the info or the manifest | 0.5.0 must read both, and passes files on byte for byte |
| **A flag in the lowest bits of the median time; a replica asks its peers for flagged files of its unflagged days** | Chosen. Medians were always the odd end of a tick. A rewrite by 0.5.0 loses the markers and the flag together |

A flagged file overrides the others for its days, and only flagged files make it redundant, so no day loses its markers again. The two kinds never merge. The derived rollups of repaired days are rebuilt.
There is no record that the repair is complete, because a peer may write its file at any later time. A replica with days of 0.5.0 therefore makes one small call per shard every 5 minutes until they expire.
The same transfer supplies the sums of `nacelle_position`, which became a direction in the same release.

**Tests.** `TestUpgradeFromPreviousRelease` with days that expire meanwhile; `TestStalenessMarkerEndsAValue`; `TestSumsAndIntegralsAreWithinTheTolerance`, whose random series have markers, deletions and overwrites;
`TestStalenessMarkersEndValuesInEarlierRollups`, on a directory for which 0.5.0 answers 86,420 kWh instead of 1,440.
