# Old disks either could not read a replaced object, or took over another history's changes

**Found by** the project's known issues, and by an independent model's test of tiering, which added the third row. In each case, disks older than `--grace` name an object that a later history has replaced and deleted.

| Case | Symptom |
|---|---|
| All disks return from snapshots | All reads of the object failed, also for turbines that nothing had touched |
| One survives a forced recovery | The rebuild applied a deletion that only the abandoned replicas had logged: 8,280 of 8,640 readings |
| The same, with expired readings of a sparse source | Neither documented remedy worked. The rebuild waited for final rollups, which need the lost object, and it ignored tombstones. `status` did not show the refusal |
| A subscriber has a cursor from before the rebuild | The change feed reported neither the change nor 410 |

**Cause.** Nothing recorded how a replacement differs from what it replaced. So a rebuild was all or nothing, and was allowed by the epoch alone.

**Fix.** One rule: a replacement stands in for the lost object only where it is known to be equal.

- From format 7 on, a published list has its history's tombstones, and a listing has its object's time range. The last listing that both logs have bounds their common prefix. That gives the *differences*: later deletions, later writes that were merged in, and expired days.
- Every replica fetches the replacement's stub as a *substitute*. A read that touches no difference uses it, clipped to the lost source's time range. Any other read fails as before, and so do `verify` and backups.
- A difference that this log has neither deleted nor let expire is a *conflict*. `status` prints the `delete` command for it. Without conflicts the leader rebuilds the object, in any epoch, and no answer changes.
- A rebuild that may change readings ends the feed's earlier cursors with 410. A replica issues no new one until it has installed the stub.

| Rejected | Why |
|---|---|
| A digest of each series in the stub | Stubs grow by about half, and a mismatch does not say where. The remedy would delete a series' whole range to repeat a deletion of an hour |
| Comparing with the local rollups | They reflect all layers of a day, which usually has several lost objects |
| Logging the other history's deletions automatically | They would also delete what was written here since, and a test copy's deletions could reach the original |
| Final rollups from the replacement alone | Hourly aggregates of the expired days would be silently empty. They fail until the operator deletes those days, while the unexpired readings are served |

**Still open.** After a forced recovery, the rebuild accepts late readings and corrections of the abandoned replicas, if the lost object was merged with a later one that overlaps it in time. Only small objects merge. The overwritten values exist nowhere, so no rebuild can return them.
A refusal would leave one remedy, deleting the overlap for all series, which destroys more than it protects: those writes were acknowledged, and the overlap is often one of timestamps only. Without a forced recovery it is refused. A list that was published before format 7 has no tombstones, so there a forced recovery accepts deletions too.
The feed answers 410 in both cases. A replica that has yet to install the stub can serve earlier aggregates for that moment, beside a cursor from another replica.

What a kept series retains of discarded entries, in [rollup files that the survivor had received](followers-wait-after-forced-recovery.md), is a different mechanism and is unchanged. A record combines kept and discarded entries, and the readings have expired, so nothing can separate them (`TestKnownIssueTruncatedRollupsKeepDiscardedWrites`).

**Cost.** A read of a segment loads one more atomic pointer per source, which was not timed. While an object is lost, each replica reads the shard's published lists every 5 s until it has a substitute. After a forced recovery, the operator now repeats a deletion that used to apply by itself.

**Changed test.** `TestForcedRecoveryKeepsDiskOlderThanGracePeriod` expected the abandoned deletion to appear. It now requires the remedy in `status`, repeats the deletion, and checks the same counts.

**Tests.** `internal/storage/store/substitute_test.go`, with `TestKnownIssueForcedRecoveryKeepsCorrectionsOfAbandonedReplicas`, and `TestCursorEndsAtARebuildThatMayChangeReadings`.
