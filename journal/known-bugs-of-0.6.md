# The known bugs of 0.6.0, and their state in 0.7.0

A model compiled these 102 bugs, limits and leads from the documents, journal, tests and history of 0.6.0 (2551e67a).
Another took each verdict from the present journal, documents and tests, and reproduced no bug for that, except in the expected-to-fail tests that it added. [bugs/](bugs) also has those that were found since.

| Verdict | Evidence |
|---|---|
| Fixed | A test that passes |
| Partly fixed, open | A `TestKnownIssue…` test that is expected to fail, or "no test". "Asserted by" names a passing test of the unchanged behavior |
| No fix possible | A link to the argument |
| No broken promise | The document that states the behavior |
| As strict, weaker | For a loosened test, [a third model's comparison](loosened-tests.md) with its earlier form |
| Not reproduced, not checked | What is known |

Moving a bug to the [limits by design](../docs/guarantees.md#limits-by-design) does not settle it: it counts as open unless an argument rules out a fix.

## Lost data

| Bug | Verdict | Evidence |
|---|---|---|
| A copy of a cluster deletes the tiered objects of its stopped original | Partly fixed | `TestCopyOnOtherDisksKeepsTheObjectsOfAStoppedOriginal`. For clones of whole machines, `TestKnownIssueCopyWithTheSameDiskIDsDeletesObjects` |
| A cluster that is rolled back past the grace period names deleted objects | Partly fixed | Unchanged series are read from the replacements: `TestRolledBackDiskRebuildsAnUnchangedObject`. Changed ones still fail, since [their values exist nowhere](bugs/old-disks-and-replaced-objects.md); asserted by `TestRolledBackDiskDoesNotReadWritesOfAnotherHistory` |
| A retry gets 204 for an expired line that no attempt stored | Fixed | `TestRetryClaimsOnlyWhatTheRecordsOfItsBatchShow` |
| A line that is cut inside a string absorbs the next lines | Partly fixed | `TestWholeLinesBetweenTwoCutLinesAreListed`. The rest is [a valid line byte for byte](bugs/unclosed-string-swallows-lines.md#two-cut-lines-with-status-204); asserted by `TestLinesBeforeAClosingQuoteAreStringContent` |
| Final rollups stay quarantined after a forced recovery, and their peers are lost | Partly fixed | `TestForcedRecoveryRestoresQuarantinedRollups`. For the rest, `TestKnownIssueQuarantinedRollupsStayUnreadableInALaterEpoch` |
| Nodes on old disks form a second cluster | No fix possible | [Their disks have no trace of later nodes](bugs/old-disk-of-single-node.md). [Runbook 7](../docs/runbooks.md#7-resolve-a-split) exports their writes |
| Emptied seeds create a new cluster | Partly fixed | `TestEmptiedSeedsAwaitTheOtherMembers`. Seeds that were also rebooted [equal a first start](bugs/emptied-seeds-create-a-new-cluster.md); no test |
| Two copies of one node run if they cannot reach each other | Open | `TestKnownIssueCopyOfARunningNodeStartsIfItCannotReachIt`. It is a stated [way to lose a write](../docs/guarantees.md#ways-to-lose-an-acknowledged-write) |
| Colliding fingerprints hide an old disk | Fixed | From format 7: `TestLateEvidenceCountsForEveryLineage` |
| A forced recovery gives up unlisted nodes, and can lose its fence | Partly fixed | `TestFenceOutlastsARestartBeforeItsSync`. [No plan can name those nodes](bugs/forced-recovery-gives-up-unlisted-nodes.md): `TestKnownIssuePlanLacksNodesThatOnlyUnreachableNodesKnow` |
| A shard has one copy after a forced recovery | Open | `TestKnownIssueWriteAfterAForcedRecoveryHasOneCopy`. Replicas that may have other writes are [now set aside](replica-removals.md), but redundant ones are still deleted |
| A restore checks only the sizes of copied objects | Fixed | `TestDamagedObjectPassesNeitherABackupNorARestore` |
| Retries of batches from before 0.5.0 omit lines or apply again | Open | No test. For trimmed batches [no exact rule exists](bugs/trimmed-batch-during-upgrade.md) |

## Wrong answers

| Bug | Verdict | Evidence |
|---|---|---|
| A retry applies again once `--keep` has made its time writable | Partly fixed | `TestBatchIDLastsUntilTheRollupsFloor`. For IDs that are already gone, `TestKnownIssueRetryOfABatchThatAnEarlierReleaseHasForgotten` |
| A retry under another scope applies again | Partly fixed | `TestConcurrentCopiesOfAnyScopeApplyOnce`. For earlier batches, `TestKnownIssueRetryUnderAnotherScopeOfABatchFromBeforeFormat7` |
| The change feed misses what a rebuilt object changes | Fixed | `TestCursorEndsAtARebuildThatMayChangeReadings` |
| The survivor of a forced recovery shows changes of the abandoned replicas | Partly fixed | `TestOldDiskDoesNotApplyADeletionOfAnotherHistory`. `TestKnownIssueForcedRecoveryKeepsCorrectionsOfAbandonedReplicas`, `TestKnownIssueTruncatedRollupsKeepDiscardedWrites` |
| Under load, a reused ID gets 422 for under a minute | Partly fixed | `TestReencodedRetryIsAConflictAfterItHasLeftAFullTable`. After 10 minutes or on other shards, other content is still a new batch: `TestKnownIssueLateRetryWithOtherBytesIsANewBatch` |
| The retry of a stored and deleted batch is told to use a new ID | Fixed | `TestRetriesGetTheirFirstAnswerAcrossRetentionScopesAndARestore` |
| A backup that spans changes of retention restores a state that never existed | Fixed | `TestShardsOfABackupAgreeOnTheKeptSeries`. Backups of 0.6.0 restore as before |
| The bucket `wind/autogen` of 0.5.0 stays apart from `wind` | Open | No test. `TestMergingBuckets` covers the manual merge |
| Time-weighted answers of replicas differ during an upgrade from 0.5.0 | Open | No test. They agree afterwards: `TestFinalsThatKnowMarkersOverrideTheOthers` |
| Earlier releases' final rollups have plain sums, and lack the integrals of extreme readings | Open | No test. Their readings have expired, so [they](bugs/extreme-readings-in-rollups.md) cannot be computed again |
| `import` merges sources whose column or title it misreads | Partly fixed | `TestFieldThatRotatesLikeSourcesNeedsTags`, `TestTitleWithoutATimeStopsTheImport`. Other files [leave no evidence](bugs/import-misread-files.md#cut-cells-and-hidden-sources); asserted by `TestColumnNamedLikeAFieldIsAFieldUnlessListed` |
| `import` stores a cut last row | Partly fixed | `TestLastCellIsRejectedOnlyIfItsColumnShowsACut`. `TestKnownIssueCutCellWithoutEvidenceIsStored` |
| A resumed `import` omits deleted readings, and an import overwrites a concurrent write | Partly fixed | `TestResumedOverwritingWithoutReadAccessReportsNoSuccess`, `TestImportKeepsAWriteThatFollowsItsComparison`. `TestKnownIssueImportOverwritesAWriteBeforeItsBatchArrives` |
| Sums are exact only to 1e-10 of their terms' magnitudes | No broken promise | That has been [the promise](sum-tolerance.md) since 0.6.0 weakened it: `TestSumsAndIntegralsAreWithinTheTolerance` |
| PromQL rounds windows below the floor, and `silent_for` overlooks expired strings beside a number | Open | `TestKnownIssueSilentSeriesIncludeOneWhoseLastStringHasExpired`; [the daily rollups cannot decide it](bugs/silent-for.md). The rounding [has a warning](promql-below-the-floor.md), and breaks no promise |
| InfluxQL differs for a double-quoted unknown name, and for a numeric function of a string | No broken promise | Both are [listed differences](../docs/reference/influxql.md) |
| The newest mean of the console's fleet chart jumps | Fixed | `TestConsoleDefaultsDoNotMislead` |

## Security

| Bug | Verdict | Evidence |
|---|---|---|
| Without TLS, the peer address is unauthenticated | No broken promise | [Stated](../docs/security.md#tokens-without-tls). Browsers are now refused there: `TestWebPageLearnsNoIdentity` |
| Isolated nodes and old disks accept a revoked token | Partly fixed | `TestLoneNodeOnAnOldDiskAcceptsNoRevokedToken`. `TestKnownIssueIsolatedNodeAcceptsARevokedToken`, `TestKnownIssueForcedRecoveryFromAnOldDiskRestoresARevokedToken` |
| Disks, removed nodes and backups from before the first token are open | No fix possible | [They equal legitimate states](bugs/tokens-judged-from-an-incomplete-state.md#what-has-no-fix). `TestKnownIssueTwoSnapshotsFromBeforeTheFirstTokenAreOpen` |
| A node's key gives full control | No broken promise | [Stated](../docs/security.md#certificates) |
| One scope can use up shared limits, or claim unwritten turbine names | No broken promise | [Stated](../docs/reference/security.md#scopes) |
| A scoped token learns that a turbine exists, and two farms can both create one | No broken promise | Stated in the [reference](../docs/reference/security.md#scopes) and the [guarantees](../docs/guarantees.md#promises) |
| `backup` sends its S3 keys to the nodes, and nothing is encrypted at rest | No broken promise | [Stated](../docs/backup.md) |

## Hangs, states that never heal, and overload

| Bug | Verdict | Evidence |
|---|---|---|
| Retries halve the goodput after a burst | Partly fixed | `TestRetryingClientsAreRefusedAsRarelyAsTheTimeoutAllows`. [Larger bursts, or a base load near the capacity](retry-avalanche.md#the-absolute-rates-again), still do; no test |
| CPU-starved nodes that start into full load acknowledge little | Open | `TestKnownIssueQueriesIgnoreLateWritesBesideAFastMedian` shows one cause |
| `tiering run` on young data overloads the cluster | Partly fixed | `TestRunUploadsOnlyWhatWasDueAtItsStart`. It still takes [the idle cores for seconds](tiering.md#the-cost-of-tiering-run); no test |
| A follower with too little space for its lag blocks its shard | Open | `TestKnownIssueLaggingFullFollowerBlocksADeletion`, `TestKnownIssueBatchInFlightToAFullFollowerBlocksADeletion` |
| Batches fill a disk beyond its reserve | Partly fixed | `TestBurstLeavesTheSpaceForABackupAndADeletion`. A follower that the shard needs [can still fill](disk-space.md#batches-reserve-their-space): `TestKnownIssueSmallAppendsFillTheDiskOfANeededFollower` |
| A floor frees nothing on a disk past its margin, and a quarantine reserves no space | Open | `TestKnownIssueFloorWithinASegmentFreesNothingPastTheMargin`, `TestKnownIssueFloorFreesNothingWhileAFlushDoesNotFit`. The quarantine has no test |
| Full disks leave a shard without a leader, and block backups | Partly fixed | `TestBackupOfAFullDiskHoldsTheMemtables`, `TestBallastNeedsNoFallocate`. `TestKnownIssueSecondDiskFillsDuringAHandover` |
| Damaged metadata in a sole replica blocks replication and backups | Partly fixed | `TestSoleReplicaRewritesDamagedBatchRecordsAndAppliesNoRetry`. `TestKnownIssueSoleReplicaRewritesDamagedDefinitions` |
| A clean reboot beside a dead and a silent peer needs a vouch | Open | `TestKnownIssueCleanRebootBesideADeadAndASilentPeer`. Each alternative [stalls worse](clean-restart.md#a-holder-that-does-not-answer) |
| Writing and deleting 100,000 fields repeatedly exceeds the memory limit | Fixed | `TestMergeOfWideRowsStaysWithinItsMemoryBound`, `TestReadOfWideRowsInAMemtableNeedsNoColumnPerField`, `TestCacheKeepsNoScratchMemoryOfAWideLayout` |
| Expired series keep their memory | Open | No test; asserted by `TestExpiredSeriesKeepTheirMemoryUntilADeletion` |
| The token log, dropped definitions, batch records and rollups grow without bound | Open | `TestKnownIssueExpiredScopedTokensAccumulate`, `TestKnownIssueDefinitionsOfDeletedSeriesAccumulate`, `TestKnownIssueBatchIDsAccumulateUntilTheRollupsFloor`, `TestKnownIssueFinalRollupsAreNotTiered`. Batch records now last until the rollups floor [without `--keep` too](bugs/retry-answers.md) |
| Overload moves leaders, delays answers and prevents joins | Open | No test. Bursts [moved fewer leaders](slow-nodes.md#overload-after-the-rules-for-slow-votes-flushes-and-links) |
| A slow leader stays without writes, or with slow frames | Open | `TestKnownIssueSlowLeaderOfAShardWithoutWritesStays`, `TestKnownIssueSlowLeaderWithSlowFramesStays` |
| One leader assigns all new turbines | Partly fixed | The delay fell from 4.5 s to [between 1.3 and 2.8 s](../docs/scale.md#486-machines), on more machines. [One run in three](five-hundred-machines.md#is-the-first-second-slower) exceeded 6 s, probably through broken links; no test |
| A forced recovery needs the node of a failed disk to be stopped | Partly fixed | `TestForcedRecoveryListsAShardBesideARunningNodeWithADiskError`. `TestKnownIssueForcedRecoveryOmitsAShardBesideARunningNodeWithAFullDisk` |
| New groups wait for a dead founder | Open | `TestKnownIssueAddedShardWaitsForADeadFounder`, and the same for new and restored groups. A founding by a majority [was unsafe](first-election.md) |
| A repeated import of unsorted rows takes quadratic time | Fixed | `TestComparisonOfUnsortedRowsReadsTheStoredRangeTwice` |
| One unavailable shard fails fleet-wide queries | No broken promise | [No partial answers](../docs/guarantees.md#promises) requires it. The failures without a fault at 100 M/s were not checked |
| Probes sent each retry of an admin change to a paused node, or a deletion to the wrong side of a partition | Partly fixed | Already in 0.6.0, [only changes without a precondition or nonce probe](admin-changes.md#failover): `TestChangeSucceedsBehindProxiesWhoseFirstAttemptsFail`. The partition was not checked; no test |

## Other broken promises

| Bug | Verdict | Evidence |
|---|---|---|
| `accept_partial=false` stores some lines at a limit | Partly fixed | `TestCheckHoldsItsSeriesUntilItsWrite`. `TestKnownIssueFloorRisesBetweenTheCheckAndTheWrite`, `TestKnownIssueConcurrentCopiesOfALargeAtomicWriteStoreSomeLines`, `TestKnownIssueFailedCopyFreesTheSeriesThatAnotherCopyHolds` |
| Over 16 MiB for one shard without a batch ID is not atomic | Open | No test; asserted by `TestPartlyStoredOversizedRequestHasAnUnknownOutcomeAndARetryCompletesIt` |
| A follower read on a recovering node needs a leader | Open | No test; asserted by `TestFollowerReadOnARecoveringNodeWaitsForALeader` |
| Expired series that return exceed the series limit | Open | No test; asserted by `TestExpiredSeriesReturnPastTheLimit` |
| A TLS connection past the limit gets no 503 | Open | No test; asserted by `TestTLSConnectionPastTheLimitIsClosedBeforeItsHandshake` |
| Answers take over 4 s, and an isolated node holds writes | Partly fixed | `TestIsolatedNodeRefusesWritesQuickly`, `TestHeldRefusalLeavesTimeForTheSchedulingDelay`. `TestKnownIssuePartlyIsolatedNodeHoldsWrites`, `TestKnownIssueIsolatedNodeHoldsItsFirstWrite`, `TestKnownIssueIsolatedNodeHoldsQueries`. Starved nodes and large bodies have no test |
| A long query fails if its snapshot is lost | No broken promise | A stated [limit](../docs/guarantees.md#promises): `TestResumedAnswerNeverMixesSnapshots`, `TestLostSnapshotRestartsTheStatementOrAbortsItsAnswer` |
| An admin change of unknown outcome applies late | No broken promise | A stated [limit](../docs/guarantees.md#promises): `TestAbandonedChangeDoesNotUndoALaterOne`, `TestChangeWithoutPreconditionAppliesInTheOrderOfArrival` |
| A rising floor leaves a deletion on some shards only | Partly fixed | `TestFloorDoesNotOvertakeAQueuedDeletion`. `TestKnownIssueDeletionThatAShardMissesBeforeTheFloorRises` |
| Queued queries outlive their clients, and the batch delay holds handshakes and light loads | Partly fixed | `TestOnlyTheFirstWaitsOfASocketAreImmediate`, `TestWritesAreHeldOnlyWhileThatSavesEnoughCommits`. The queued queries have no test |
| Tiered queries fetch more than they need | Open | `TestKnownIssueHourlyAggregatesOfASparseSourceReadObjects`, `TestKnownIssueQueryOfOneSensorFetchesItsWholeTurbine` |
| Nothing ran on 1,000 machines, for a year of history, or in a steady state | Open | No test. This version ran on [486 machines](five-hundred-machines.md); the rest is [not measured](../docs/performance.md#not-measured) |
| Targets of efficiency, latency and scaling are missed | Open | No test. See [performance](../docs/performance.md) and [scale](../docs/scale.md) |
| Clusters from before 0.3.0 scale badly, and those before 0.5.0 have no rolling upgrade | Open | No test. The refusal is asserted by `TestStartBesideAnEarlierReleaseNeedsTheMinimumFormat` |

## Loosened and intermittent tests

| Bug | Verdict | Evidence |
|---|---|---|
| The churn workload omitted some retries, and repeats a 409 | Weaker | `TestRandomFaultsWithChurn` is stricter than before in its retries. It [misses up to three unfounded 409s](loosened-tests.md#weaker-than-before) to a change of retention |
| The independent checker was relaxed for feeds, restores and retries | Partly fixed | The [restored state](bugs/backup-spans-changes.md) and the [revived readings](bugs/retry-answers.md) were bugs, and have tests. That checker is not in this repository, so its tolerance for reads and feeds during a change of retention was not reviewed |
| The test of tiering to a bucket tolerates small downloads | Weaker | `TestTieringToBucket` [misses a download of under 32 KiB](loosened-tests.md#weaker-than-before). In the simulation, `TestEmptyReplicaReadsNoObject` and `TestLatestReadingsNeedNoObject` allow none |
| The dashboards' last comparison runs on a quiet cluster | Weaker | Each kind of query is again compared under load, but [only the full query on every node](loosened-tests.md#weaker-than-before) |
| A backup in the upgrade test once exceeded 90 s | Open | No test. The limit is 90 s again, and [the cause](ci.md#intermittent-failures) is still unproved |
| Several tests got longer or repeated waits | Weaker | Four changes are [as strict](loosened-tests.md#as-strict-as-before): the series limit, the lease, the snapshots and the directory simulation. Five are [weaker](loosened-tests.md#weaker-than-before): the text cache, the queue's drain, full disks, the throttled node and the zones' benchmark |
| Tests of open bugs were rewritten to assert the behavior | Partly fixed | [Of eleven](loosened-tests.md#known-issues-that-became-assertions), three bugs are fixed, one is partly fixed, and three have no possible fix. Four are unchanged, and have no expected-to-fail test |
| Five loosened tests were restored | As strict | All five [still have their original seed, bound, timeout or case](loosened-tests.md#as-strict-as-before), and none is skipped |
| CI failed intermittently | Partly fixed | [Five causes](ci.md#intermittent-failures-before-060) and a [later race in a test](bugs/early-refusal-test-races-with-small-writes.md) are fixed. That of one failed run is only probable; no test |
| Some checks fail on starved CPUs | Open | No test. The bounds of 5 s for an answer and of 90 s for [regrowth](history-checker.md#failures-of-the-tests-themselves) still need [cores of their own](ci.md#design) |
| CI skips the full-size tests, real data and Telegraf, and one open bug had a test | Partly fixed | [Most open bugs](../docs/known-issues.md) now have one. `.ci/expected-skips` still lists those tests |
| The release check omitted TLS, full disks, upgrades and more | Partly fixed | An independent model's check of histories now includes TLS, full disks (safety only), rolling upgrades, limits, the Go client, remote write and concurrent writers. It has at most five nodes, and of PromQL only selectors, sums and last values. Spin still has no restored groups |

## Leads

| Lead | Verdict | Evidence |
|---|---|---|
| A node with outdated settings refuses kept lines | Fixed | `TestOnlyTheFloorOfAShardRefusesRows` |
| Such a node refuses InfluxQL on kept readings, or rounds PromQL | Fixed | [Reproduced on 0.6.0](bugs/expired-readings-changed-answers.md), and not on this version: `TestEveryWayToAnAnswerAgrees` |
| More bugs where `--keep` lowers a floor | Partly fixed | There were: `TestFeedCoversATemporarySelector`, `TestForcedRecoveryDropsNoSelectorOfTheShards`. `TestKnownIssueLaterSelectorMissesStringsThatHaveAllExpired`, `TestKnownIssueIntactEventLogIsRefusedAfterALaterSelector`, `TestKnownIssueSubscriberKeepsReadingsThatOnlySomeShardsHaveExpired`, `TestKnownIssueUnreadableObjectHoldsBatchesOfANewSelector`, `TestKnownIssueRetryReportsAConfirmedKeptRowAsExpired` |
| A WAL append failed for space despite the reserve | Not reproduced | Its probable cause is [now bounded](disk-space.md#batches-reserve-their-space) |
| The metadata group stayed stuck after losing its survivor | Not reproduced | An independent model tried on real processes |
| A write between two passes of a query leaves a rounded sum | No broken promise | One pass is [within the tolerance](sum-tolerance.md) |
| A committed entry with a malformed row is skipped | Not reproduced | [No input is known](malformed-rows.md) to commit one: `TestLeaderRefusesMalformedRows`, `TestReplicasSkipCommittedMalformedRows` |
| Unexplained elections and latencies in four runs | Not checked | None was isolated, and [the elections between distant zones](../docs/scale.md) were not measured again on many machines |
| A node that is upgraded alone stays cut off from peers of 0.5.0 | Fixed | `TestNodeUpgradedAloneAdoptsTheFormatOfItsCluster` |

## Inherent limits

| Limit | Verdict | Argument |
|---|---|---|
| Two lost or old disks, a wrong vouch or a forced recovery lose writes | No fix possible | [No majority has them, and old disks look like a restart](bugs/undetectable-old-disks.md) |
| Two disks drop synced data, or a memory snapshot is restored | No fix possible | [The evidence rolls back too](../docs/guarantees.md#ways-to-lose-an-acknowledged-write) |
| The object store loses an object | No fix possible | [It has the only copy](../docs/guarantees.md#ways-to-lose-an-acknowledged-write) |
| An unclean reboot beside a dead peer, or an abandoned copy beside a lost disk, needs a vouch | No fix possible | [Each equals a history that loses a write](../docs/guarantees.md#limits-by-design) |
| After two old metadata disks, the directory misses an unwritten turbine | No fix possible | [Only an unreachable node has its route](../docs/guarantees.md#limits-by-design) |
| After most metadata voters reboot, an unavailable shard blocks new turbines | No fix possible | [Only that shard can list its turbines](../docs/guarantees.md#limits-by-design) |
| A retry without an ID, or a second deletion, undoes newer writes | No fix possible | [It equals a new request](../docs/guarantees.md#limits-by-design) |
| Days that expired under 0.5.0 ignore staleness markers | No fix possible | [The markers were discarded](staleness-in-rollups.md#days-that-expire-during-the-upgrade) |
| A changed tag is a second source until the first is ended | No fix possible | [It equals a second sensor](changing-tags.md) |
| `import` reads `22:00-06:00` as an offset | No fix possible | [It is valid ISO 8601, and the import asks if in doubt](../docs/guarantees.md#limits-by-design) |
