# A damaged segment of a sole replica blocks replication and backups

**Found by** an independent model's test of forced recoveries, on real processes.

**Symptom.** After one flipped bit on a single node, or on the survivor of a forced recovery, the shard got no further replica, and every backup failed with `unexpected EOF`.
`status` said that a peer repairs the file. Writes, and reads of other pages, still worked.

**Cause.** A damaged segment was never sent or merged. Only a peer's file replaced it, even after its readings had been deleted or had expired.

**Fix.** A damaged segment now gets the ordinary rewrite after a deletion or expiry. That skips, unread, the sources and blocks that one deletion covers in all fields, and verifies all else.
A failed rewrite is repeated only after a further deletion, a new floor or a restart. It reads without readahead, which would reach the skipped pages.

**What remains.** Damage in retained readings, or in a page with batch IDs, definitions or the source directory. Readings that await their final rollups count as retained.

**Not built.** Rewriting the segment without the damaged pages would turn an error into wrong answers: missing readings, or the older values that they had overwritten.
That needs an operator's confirmation, and so a new command.

**Changed.** `status` names a remedy: a restore, or an export into a new cluster. In the reproduction, 1 of 20 turbines was unreadable, and after its deletion the export had all other readings.
A backup names the damaged file, because the node now checks for known damage before the first byte of its stream.

**Tests.** `TestDamagedSegmentIsRewrittenOnlyWithoutLoss`, `TestBackupSucceedsOnceTheDamagedReadingsHaveExpired`, `TestKnownDamageIsReportedBeforeTheStream` and `TestDamagedSoleReplicaNamesItsRemedy` failed before.

An independent model's test found that deleting exactly the damaged day, or one field after another, repairs nothing. A block's bounds are rounded outward, and its fields are listed inside it,
so an unreadable block may hold more than such a deletion covers. Skipping it would be a guess; the manual names the deletion that works.

## The error names the deletion

An operator had to find the unreadable sources by queries, and guess a range. The errors of `verify` and `backup` now scan the damaged segment as its rewrite would, and print the one `delete` command that lets it pass
(`TestBackupSucceedsAfterTheDeletionThatItsErrorNames`, `TestVerifyNamesTheDeletionThatRepairsASoleReplica`). A command `shard discard-damaged` was not built: `delete` already has the preview, the confirmation and the log entry.
Damage in a shared section still has no such way out.

## A file that cannot be opened

It was bypassed by reads, but not repaired. Treating every persistent error as corruption was rejected by reading: a start after a wrong `chown` would quarantine intact files, and a single node would lose them.
So it is a state of its own, which counts as damage for repairs and the status, and ends when the file opens. A repair creates its file first, so an unwritable directory starts no download
(`TestSegmentThatCannotBeOpenedIsRepaired`, `TestCorrectedPermissionsEndTheDamage`).
