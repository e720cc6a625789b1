# A restart or a damaged page failed a query that had returned nothing

**Found by** an independent model's reproduction on real processes. PromQL queries got 503 when a node failed after sending 128 KiB.

**Cause.** The coordinator cannot take back what it has passed on, although PromQL and grouped aggregates only collect it.

**Fix.** Those discard what they have, and start again, at most twice, after 0.5 s and 2 s. Without that delay the reproduction with a damaged page still failed, presumably because the leader had not yet handed over.

Queries that stream series to the client have three further means:

1. The coordinator holds back up to 32 MiB of each node's part in a temporary file, and replaces it after a failure. This works under any writes.
2. Beyond that it keeps a count and a digest for each series that it has passed on, reads the failed node's shards again, and skips what matches. The result is exactly the second answer.
3. `export` to a file starts again.

Resuming at the last series and timestamp without the comparison was rejected: it joins two snapshots of a shard, and so can show half of a batch. Other replicas keep no earlier snapshot to resume from.
The first version passed on latest readings one series at a time, which `TestRenewedShardShowsWholeBatches` caught.

**Found in the fix,** by a CI run. Resuming gave up after three passes that delivered nothing new. The order of the shards varies, so a pass that got much further than the
previous one could still end before the unfinished series. Fifteen local runs did not show it. A pass that is longer than all earlier ones now counts as progress.
A failure that repeats at one offset takes 5 s instead of 2.5 s to be reported. `TestResumingContinuesWhileEachAnswerIsLonger` fails without that; the test that failed in CI is unchanged.

**The node's own damaged replica,** found by an independent model's test on real processes. Every resumption chose that replica again, so a read was cut after 5 s if the repair took longer.
It now resumes at the leaders (`TestReadingsResumeElsewhereAfterDamageOfTheOwnReplica`). Three versions of that test passed without the fix: only damage at a fixed offset makes every pass fail in mid-stream.
Another independent model showed that this does not help on the leader itself; no answer was wrong.
For 30 s after a replica has reported damage, the coordinator now asks other replicas first (`TestReadsBypassADamagedLeader`). A follower already confirms a leader read with the leader or refuses it, so no protocol changed.
Every third attempt still asks the damaged node, which may be the only one that can confirm a read (`TestBypassOfADamagedLeaderStaysLinearizable`).
The first version recorded nodes, not replicas. An independent model's test with two damaged nodes and a paused third showed that intact reads then waited 2 s for the paused one, and with three damaged nodes no bypass was left.
The error now names the shard, a first attempt goes to no silent node, and newly found damage has repetitions of its own (`TestBypassDependsOnTheDamagedShards`, `TestNewDamageRenewsTheRetryTimeout`).
Handing over the leadership was rejected: a node cannot decline it for one shard, so the preferred leader would get it back after 3 s.

`TestReadingsOutlastFailuresInMidStream` failed once more, under the race detector on a busy machine. This time the test was wrong: it compacted the shards inside the second request, which made the peer silent for 11 s,
and the query rightly gave up after 5 s. It now compacts at the end of the first answer. Its cuts, data, timeouts and checks are the same.

**Cost.** A large answer starts later, passes through a temporary file, and is hashed. None of that was measured. While one part resumes, the others wait.

**What remains.** Beyond the held part, a query fails if a write has changed the series that it has already sent. No answer exists then that is both one snapshot and a continuation (`TestKnownIssueStreamFailsAfterANodeFailureAndAWrite`).

**Test.** `TestExpressionOutlastsAFailureInMidStream`, `TestGroupedQueryOutlastsAFailureInMidStream`, `TestReadingsSurviveWhenANodeFailsInMidStream`, those of `resumption_test.go`, and `TestExportToAFileStartsAgain`.

**A regression of the bypass by shard,** found by an independent model's test: it applied only to corruption, so reads got 503 if a leader's segment failed with `ELOOP` or `EACCES`.
Those errors now name the replica too: `TestReadsBypassALeaderThatCannotOpenASegment`. Such a file is still not repaired, and `status` does not name it.
