# During the upgrade, the Go client reported a stored row as expired

**Found by** `TestRetriesApplyOnceAcrossTheUpgradeToFormat7`, in one of its first four seeds.

**How it showed.** While the format version is 6 and the shard's leader runs this release, a new batch of the Go client has an expired row, and for the same shard a kept row below the readings floor.
The kept row is stored, but `RefusedRowsError` lists both. Nothing is lost, but a program that sends the row again under a new ID can undo a correction.

**Cause.** The node removes the expired row, commits the rest, and [asks the client to send the rest](../partial-batches.md#the-go-client). That request is a retry.
Below format version 7 a batch has no record of its expired rows, so the shard gives the [conservative answer](retry-answers.md) for every row below the readings floor.

**Fix.** A replica that applies such a batch remembers its key and the sum of the fingerprints of the rows that it has stored below the floor.
If the rows of a retry that would get the conservative answer have that sum, they are exactly those rows, and are confirmed. Any other sum gets the conservative answer, as before.
That also serves clients and receiving nodes of 0.6.0, and the retry of line protocol after a lost response.

| Option | Why not, or why |
|---|---|
| Below format version 7, refuse the row without committing the rest | If the version rises before the client sends the rest, its record claims to list all expired rows, and lacks this one. A retry after a later `--keep` would get a false success |
| The client ignores a second refusal for the retention | That refusal is true if the floor has risen between two submissions of one request |
| The answer says that the rest is stored | The clients during an upgrade are mostly those of 0.6.0 |
| Log the sum as an omission | A new stored form below format version 7, which 0.6.0 would take for a partial batch |
| The leader remembers the rows | Fails across a change of the leader, and a rolling upgrade consists of those |
| Forget the sums at the raise | Two retries after the raise would always agree, but a batch in flight at the raise would show the bug |
| **Every replica remembers a sum** | Chosen |

**Cost.** Below format version 7, one fingerprint for each kept row below the floor in a batch with an ID, and at most 1,024 entries of 32 bytes for each replica. Rows at or above the floor take no further work.
For those, `BenchmarkWritePath/tidy` applies a reading in 3.40, 3.17 and 3.62 ns, against 3.29, 3.44 and 3.15 before, in alternating runs. Kept rows were not timed.

**What remains.** The conservative answer returns if the leader has not applied the batch since its start, or has applied 1,024 later ones of that kind.
For the Go client's first attempt, that must happen between its two requests. So one retry may confirm a row that a later one reports as expired (`TestKnownIssueRetryReportsAConfirmedKeptRowAsExpired`). So may one after a selector has left `--keep`.
An independent model's 6,351 attempts had 9 such rows and no false confirmation. On equal seeds, stored rows that a first attempt refused fell from 41 to 0, and those of retries from 702 to 555, so the fix stays.

**Tests.** `TestRestOfABatchFromBeforeFormat7IsConfirmed`, and `TestGoClientReportsOnlyTheExpiredRowDuringTheUpgrade` on real processes.
