# A retry was told that stored rows were refused

**Found by** an independent model's state model of limits, deletions and retries, on real processes.

**Symptom.** A batch was stored whole, some of its series were deleted, and a limit filled up. Its retry got `series_limit` or `directory_limit`.
A client then sends those rows under a new ID, which brings deleted readings back and undoes corrections of their other fields.

**Cause.** Both limits were checked before the batch ID. The trimmed part was a duplicate, which its sender could not tell from a commit.

| Limit | Fix |
|---|---|
| Series | A shard that has ever dropped a series checks the ID first |
| Directory | The node refuses these rows before the shard sees them. For an applied ID, the shard now answers `Repeated` with the omissions that it has recorded, and the node reports only those |

The first fix covered only a batch that was applied without omissions. The same model still found 171 wrong rows in 2,100 retries, since with a full directory most batches have a refused row.
A result has one list. So if the shard also names rows that it has omitted, the rest is sent again for the second answer.
Sending the refused rows along, for the leader to refuse, was rejected: any mismatch of their fingerprints would store them past the limit, whereas this fix fails towards the old answer.

Two false successes of that version were found by a model's reading, and removed:

| Case | Change |
|---|---|
| An [earlier release had trimmed](trimmed-batch-during-upgrade.md) the batch without a record, and the limit no longer reported that | Both fixes apply only where no release can have done so: to line protocol and remote write, in a cluster with a directory |
| The first attempt had left out an expired line, which takes no record, and the retry's node had an older floor | `Repeated` states the shard's floor, and lines below it are reported |

**Cost.** On a shard with a dropped series, the retry of a trimmed batch has the cause `earlier_attempt` where it had `series_limit`.

**Tests.** `TestRetryOfAStoredBatchIsNotRefusedAfterADeletion`, `TestRetryOfATrimmedBatchReportsNoDeletedTurbine`, `TestLimitReportsABatchThatAnEarlierReleaseTrimmedAfterADeletion`,
`TestOnlyAnUnrecordedOmissionAboveTheFloorCountsAsStored`.

## Concurrent copies

**Found by** an independent model's test of the fix, on real processes. The series limit refuses a line of one copy, a deletion makes room, and a second copy commits whole.
The first copy's trimmed part is then a duplicate, and its answer still lists the line. No copy changes data wrongly.

**Cause.** The node reported the line before the shard had recorded the refusal. And the duplicate of a pending entry was confirmed without a comparison of their omissions, also for the directory limit.

**Fix.** Rows that either limit refuses are reported only after the part's final outcome, without those that `Repeated` shows as stored.
A command with omissions is not attached to a pending entry: it gets `NotReady` until that is applied.

**Cost.** Such a copy waits for one resend. A binary part that has omissions and gets `Omitted` takes one more round trip.

**Tests.** `TestRefusedRowsAreThoseOfTheCommittedCopy`, `TestTrimmedCopyLearnsTheOmissionsOfAPendingEntry`.

## The Go client, and clusters without a directory (open for old batches)

The first fix left these out, because a batch record did not say which release wrote it.

**Fix.** From format version 5, a flag in each command says that its omissions are complete, and the store keeps that as a second batch record. The leader looks it up before it answers `Repeated`.
A cluster that was created empty in that version says so in its map, and needs no such record. Binary parts now use `Repeated` too, on the node, so released clients are covered.

| Option | Why not |
|---|---|
| Only the entry in the map | Upgraded clusters would keep the bug for good |
| A bit in the content hash, instead of a record | Every lookup of a batch ID would need two keys, and a mistake there applies a batch twice |
| The leader sets the flag | Built first. The simulation failed: the log held commands that no client had sent |

Three processes got six concurrent copies of each batch beside a deletion, and later retries, in both protocols. Before, 7 of 1,074 copies and 91 of 238 retries listed other rows than those that were missing.
Afterwards none of 5,310 and 1,180 did, with either limit, in new clusters and in ones upgraded from 0.2.0, 0.3.0 and 0.4.0.

**Cost.** In an upgraded cluster, each part of the Go client, and without a directory each part with an ID, takes 8 more bytes on disk and 64 in the memtable.
By reading: after a start, the table of recent IDs cannot rule out a segment with such records, so late batches look their IDs up on disk.

**What remains.** Batches that were stored before format version 5. They have the same records as one that was trimmed without a record, for which [no exact rule exists](trimmed-batch-during-upgrade.md).

**Tests.** `TestRetryOfAStoredBatchIsNotRefusedAfterADeletion`, `TestRetryOfATrimmedBatchReportsNoDeletedTurbine`, `TestRowOfABatchFromBeforeFormat5IsNotReportedAsStored`;
`TestRowOfABatchFromBeforeFormat5IsNotReportedAsStored` for the rest.

## After a restore

**Found by** an independent model's test of that fix, on real processes. A restored cluster refused the stored rows again.

**Cause.** Every restored cluster required the second record, which its origin had not written if that had the entry in its map.

**Fix.** The backup's manifest carries the entry to the restored cluster's map. It costs nothing.

**Test.** `TestRetryAfterARestoreListsOnlyTheRefusedLines`.
