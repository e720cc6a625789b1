# A retry was told that stored rows were refused (partly open)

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

**What remains.** The Go client, and clusters without a directory, still get the false refusal. A batch record does not say which release wrote it, and the map does not say which founded the cluster.
A second record for every complete batch would double their space. With the founding format in the map, new clusters could have the fix; that was not built.

**Cost.** On a shard with a dropped series, the retry of a trimmed batch has the cause `earlier_attempt` where it had `series_limit`.

**Tests.** `TestRetryOfAStoredBatchIsNotRefusedAfterADeletion`, `TestRetryOfATrimmedBatchReportsNoDeletedTurbine`, `TestLimitReportsABatchThatAnEarlierReleaseTrimmedAfterADeletion`,
`TestOnlyAnUnrecordedOmissionAboveTheFloorCountsAsStored`; `TestKnownIssueGoClientRetryIsRefusedAfterADeletion` for the rest.

## Concurrent copies (open)

**Found by** an independent model's test of the fix, on real processes. The series limit refuses a line of one copy, a deletion makes room, and a second copy commits whole.
The first copy's trimmed part is then a duplicate, and its answer still lists the line. No copy changes data wrongly.

**Not attempted,** for lack of time to test it. The node would have to defer these refusals like the directory's, and a duplicate of a pending entry would have to get `Repeated` too.
A mistake there acknowledges a line that is not stored, as two did above.

**Test.** `TestKnownIssueRefusedLineIsStoredByAConcurrentCopy`.
