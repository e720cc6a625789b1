# During the upgrade, the Go client reports a stored row as expired

**Open.**

**Found by** `TestRetriesApplyOnceAcrossTheUpgradeToFormat7`, in one of its first four seeds.

**How it shows.** While the format version is 6 and the shard's leader runs this release, a new batch of the Go client has an expired row, and for the same shard a kept row below the readings floor.
The kept row is stored, but `RefusedRowsError` lists both. Nothing is lost, but a program that sends the row again under a new ID can undo a correction.

**Cause.** The node removes the expired row, commits the rest, and [asks the client to send the rest](../partial-batches.md#the-go-client). That request is a retry.
Below format version 7 a batch has no record of its expired rows, so the shard gives the [conservative answer](retry-answers.md) for every row below the readings floor.

| Option, none of them built | Why not |
|---|---|
| Below format version 7, refuse the row without committing the rest | If the version rises before the client sends the rest, its record claims to list all expired rows, and lacks this one. A retry after a later `--keep` would get a false success |
| The client ignores a second refusal for the retention | That refusal is true if the floor has risen between two submissions of one request |
| The leader remembers the rows of such batches in memory | Safe, and the best candidate. It would serve only the minutes of an upgrade, and not across a change of the leader |

**Test.** `TestKnownIssueGoClientReportsAKeptRowAsExpiredDuringTheUpgrade`.
