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

**Left.** The full-size overload tests still run only on request. Each requires that every live write succeeds at its first attempt while it saturates the machine, so it can share no stage:
the builds and the linter would starve it, and it would starve the fault tests. A stage of their own for the six shortest takes 276 s, which CI does not have: it takes 20 of its 25 minutes before the tests of new fixes.
The margins are also small. On four cores `OneShard` had a write of 2 s against a timeout of 4 s, and `SingleFields` peaked at 227 of 256 MiB.
`TestNoMixOfRequestsStopsWritesOrExhaustsMemory` runs such clients at a smaller size in CI.

**A second review** by a model found five more.

| Test | Weakening | Now |
|---|---|---|
| `TestSurvivorOutranksThePlacementOfTheEarlierEpoch` | It no longer rebooted without the commit index, which now cancels the recovery | It reboots after each sync, and requires that a survivor stays once it has applied anything |
| `TestOldDiskOfASingleNodeFormsNoSecondCluster` | It waited until the metadata group had three voters | That wait is needed for healing. A second test loses the founder while every group has two |
| `TestReplicatedRecordReachesANodeThatMissedIt` | It no longer called `CompareMaps` | It does, beside the newer check |
| `TestConfirmationGivesUpOnlyTheNodesOfThePreview` | The node of a discarded log was no longer compared, nor was the listing fetched from a peer | Both are checked, and the first is refused again |
| Spin, `membership MAX_TERM=2` | It stopped at the default of 4 GB | Exhaustive with 4.7 GB: 37,491,069 states, no violation, 7 minutes |

**A flaky test,** found by a model's repeated runs: `TestForcedRecoveryGivesUpAFounderBeforeTheFirstElection` failed in 2 of 4. It confirmed a forced recovery without a listing, which is refused
if the dead founder had exited before its first call. The refusal is intended, so the test now lists first, as the refusal advises. Its assertions are unchanged.

**A third review** by a model found that 82ee50f had left `maxUnroutedOmissions` without a test. `TestUnroutedOmissionsAreBounded` checks both paths, and fails without the bound. Unlike the earlier test, it runs no server process.
The review also found that property 2 of spec/split.pml takes a tie from the comparison under test, so only property 4 limits a false tie. That is unchanged.
