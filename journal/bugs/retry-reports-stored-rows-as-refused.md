# A retry was told that stored rows were refused

**Found by** an independent model's state model of limits, deletions and retries, on real processes.

**Symptom.** A batch was stored whole, some of its series were deleted, and a limit filled up. Its retry got `series_limit` or `directory_limit`.
A client then sends those rows under a new ID, which brings deleted readings back and undoes corrections of their other fields.

**Cause.** Both limits were checked before the batch ID. The trimmed part was a duplicate, which its sender could not tell from a commit.

| Limit | Fix |
|---|---|
| Series | A shard that has ever dropped a series checks the ID first. Any other keeps the old order, which still reports what [an earlier release has trimmed](trimmed-batch-during-upgrade.md) |
| Directory | The node refuses these rows before the shard sees them. The shard now answers `StoredWhole` if the ID was applied without omissions, and the node then reports none |

**What remains.** If the first attempt had a refused row too, the retry also gets `directory_limit` for a stored turbine that was deleted whole before a rebuild.
An exact answer needs two lists in one result: the rows that were omitted, and the omissions that were stored.
Sending the refused rows along, for the leader to refuse, was rejected: any mismatch of their fingerprints would store them past the limit, whereas this fix fails towards the old answer.

**Cost.** On a shard with a dropped series, the retry of a trimmed batch has the cause `earlier_attempt` where it had `series_limit`.
There, the retry of a batch that 0.2.0 or 0.3.0 has trimmed succeeds after the upgrade even while the limit lasts.

**Tests.** `TestRetryOfAStoredBatchIsNotRefusedAfterADeletion`; `TestKnownIssueRetryOfATrimmedBatchReportsADeletedTurbine` for the rest.
