# Fault tests had been weakened or left out of CI

**Found by** an independent model's review of the history.

| Gap | Now |
|---|---|
| The default churn test ran 8 of 20 kinds of fault, and both default seeds had three nodes | It runs all. `TestRandomFaults` also runs seed 3, with five nodes |
| The planted bug "CSV is stale" had been swapped for an easier one | Both are planted |
| CI skipped the pause of 60 s at the fleet's rate | The step `run_fleet_pause` runs it at 4 million readings/s. The variant at 10 million still runs only on request |
| CI allowed the full-disk tests to be skipped | Only where it may not mount |
| No fault test ran under the race detector | `TestFaultsUnderLightLoad` does |
| A fault test that failed early never checked its history | Its cleanup checks and logs the history and the dashboards' answers |
| The crash at the keepalive timer had no test | `TestBlockedPeerSendsKeepalives`. With the fix reverted, the race detector failed it in 10 of 10 runs. Without the detector it checks only the keepalives, since the crash needs a pause between two instructions |
| `TestEmptiedSeedOfAnEarlierFormatFoundsNoGroup` had lost its case of a node that answered a poll and then finds a later map | Restored |
| `TestExpiredSeriesDoNotCountTowardTheLimit` replaced a test that also compacted the expired segments away | `TestExpiredSeriesAreCountedAfterTheirSegmentsAreGone` |

**Left.** The full-size overload tests still run only on request.
