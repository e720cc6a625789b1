# What the loosened tests still detect

**Problem.** Before 0.6.0, several tests were loosened after intermittent failures, and some of those changes had no review.
A model that wrote none of them compared each present form with the one before its change. Where a mutation is named, it built the product with that bug, and ran the present test once.

## As strict as before

| Test | Change | Evidence |
|---|---|---|
| `TestRandomFaultsWithChurn`, its retries | Some were omitted (ad6f0f0a, 2551e67a) | Since a417b72f it may retry any batch, also an expired one, which it never did before. It fails if merges drop batch IDs at the readings floor |
| `TestIrregularLinesAtTheSeriesLimit` | A number of writes bounds its wait (9f254242) | The required counts are the same, and it fails if the limit is ignored. Only the implied write rate is lower: 200 in 90 s |
| `TestSessionLastsAsLongAsItsLeaseIsRenewed` | A lease of 6 s for 3 (b8d41945) | It still counts seven renewals, and has the same 14 s for the release. It fails if a renewal has no effect, and if a lease never expires |
| The three tests of InfluxQL's snapshots | Fewer rows, in smaller slices (b8d41945) | Each fails if reads ignore their session |
| `TestDirectoryUnderFaults` and the other directory simulations | One final retry a second (036b56c7) | The timeout and the assertions are the same. All nine mutants that depend on them are detected |
| `TestRandomFaults`, seed 5 | Replaced by seed 7, until 80293c0f | The seeds are 1, 3 and 5 |
| `TestRandomFaults`, five nodes | Skipped below 4 cores, until 20e76dd5 | Neither the test nor `.ci/run` has that skip |
| `TestStarvedNodesDrainABurstWithoutLoggingNames` | 20% named rows for 2%, until 8e62cb4f | The bound is 2% |
| The backups of the fault tests | 180 s for an attempt, until 60053aac | An attempt has 90 s |
| `TestStarvedNodesKeepTheirLeaderUntilItFails` | Shorter delays, until d78dea0e | It has the original case and the later one. It fails if the election timeout is never extended |

## Weaker than before

None was restored. The earlier forms depend on timing or on the kernel, or reject documented behavior. The benchmark is the exception: it is outside CI, and why it lost its check is not recorded.

| Test | What it no longer detects | What remains |
|---|---|---|
| `TestRandomFaultsWithChurn`, its changes of retention (ad6f0f0a) | Up to three consecutive 409s that blame a concurrent change when there is none | Any other refusal, and a fourth 409 |
| `TestTieringToBucket` (8fafd9ce, 26ba15b8) | A download of under 32 KiB by an emptied node; a read of an object by only the first query after a start; missing rollup files, if each shard has one and the daily counts are right | It fails if a new replica computes rollups from objects (983 kB), and if latest readings need their object. `TestEmptyReplicaReadsNoObject` and `TestLatestReadingsNeedNoObject` allow no read at all, and fail for one of these mutations each |
| The dashboards' last comparison (e5d6b38b, 74f8293a, aac795d9, 5ee0c8cc) | An answer that is wrong only under load, and only on a node or at a consistency level that its query does not reach then. Each answer under load has 90 s, which all of them used to share | Under load, the full query on every node at both levels, and every other query on one. Afterwards, every query everywhere. No mutation was run |
| `TestRepeatedFarmPanelIsReusedUntilAWrite` (cccf875f) | A cache that starts late. It passes if only every fourth printed text is kept | `TestTextCacheKeepsOneTextPerRun` fails for that mutation. This test fails if no text is reused, and if an outdated one is |
| The overload tests' data check (9f1ecb48) | Requests of closed connections that stay queued, and make a node refuse the next query. That is a [known issue](../docs/known-issues.md#others-without-a-test) | The same check of the data and the memory, and a queue that must drain. No mutation was run |
| `TestCommandsFreeDisksThatWritesHaveFilled` (8adf8159) | A command that is lost without a fault, if a repetition commits within the same 60 s | The earlier form fails 1 of 400 seeds. In that one a node is down and a leader loses its majority, so the outcome is rightly unknown |
| `TestSlowNodeLeadsNothingUntilItIsFastAgain` (6dfad495) | A missed slow node whose pauses last 90 ms, since they now grow to 360 ms. It passes with three times the least late latency | `TestSlowLeaderIsReplacedUntilItIsFastAgain` keeps the period of 100 ms in simulated time, and fails for that mutation. This test fails if no node is ever found slow |
| `BenchmarkDistantZones` (c7139c7e) | Any wrong or lost reading | `TestDistantZonesElectNoLeaderWithoutAFault` checks the data with the same delay, at 20,000 readings/s instead of 4.1 million |

## Known issues that became assertions

33ef631a and fa7200b5 rewrote eleven expected-to-fail tests. One that asserts the unchanged behavior passes while its bug exists, so it no longer reports it.

| State | Cases |
|---|---|
| Fixed | A learner of four voters (`TestLearnerOfFourVotersRecoversBesideADeadOne`); a reused ID in a full table (`TestReencodedRetryIsAConflictAfterItHasLeftAFullTable`); a rewritten expired series (`TestRewrittenExpiredSeriesCountAgain`) |
| Partly fixed, with an expected-to-fail test | A forced recovery beside a failed disk |
| [No fix possible](known-bugs-of-0.6.md#inherent-limits) | An unclean reboot beside a dead peer; an abandoned copy; the route that only an unreachable node has |
| Unchanged, and only asserted | The TLS refusal; a follower read on a recovering node; the memory of expired series; rollups of an unknown term, which are dropped before their replacement (`TestReplicaKeepsOnlyRollupsOfItsOwnHistory`) |

## Two edited mutants

1d6d61f5 made two mutants of `answer_mutants_test.go` follow the source. Each plants the same bug as before, and `TestEveryWayToAnAnswerAgrees` detects both.

One of them had to choose between two checks of the floor in a sensor's lookback. With the other one mutated, that of a sensor that has moved, the tests of sensors still passed.
`TestMovedSensorIsRefusedIfItsLookbackHasExpired` and a further mutant now cover it. The product was right.
