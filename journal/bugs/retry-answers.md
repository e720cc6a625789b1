# A retry's answer was guessed from the data

**Found by** an independent model's test of retention, kept series and retries on real processes, and by a model's review of the design.

| How it showed | Cause |
|---|---|
| A retry got 204, or "all others are stored", for a line that no attempt had stored | The line was refused as expired, without a record. After `--keep`, any reading or deletion at its timestamp counted as proof that it was stored |
| A stored and deleted line got "send it under a new key", or `series_limit` | The same guess, in the other direction. 661769bc had made it worse |
| After "nothing was stored", a second attempt with `accept_partial=false` stored lines | The receiving node dropped expired lines, so their shards recorded no refusal |
| The retry of a kept line got 503 while the object store was down | The guess read the readings |
| A node that had missed format version 6 and a selector refused a kept line | It refused by its own map |
| A retry brought deleted readings back | Without a selector, a merge dropped the batch's record at the readings floor. A later selector made that time writable |

**Fix.** The guess (`FindUnstoredRows`) and the node's own refusal (`ConfirmWriteFloor`) are deleted.

- Only a leader refuses an expired row, and only from applied state: rows that a pending floor or selector could affect wait at one barrier. The node's floor only selects the lines whose text it saves for the answer.
- The leader returns the fingerprints of those rows, and the node submits them as omissions, as for the series limit. A retry learns from the records which of its refused rows are stored, so a stored batch gets 204 after its expiry too.
- Records last until the rollups floor, which never falls.

| Decision | Options that were rejected |
|---|---|
| The leader computes the fingerprints | The node has no names for numbered rows. Finding them scans its whole cache, and the Go client's rows are not in it |
| One *unlisted floor* per shard tells where a record of 0.6.0 may be incomplete | A record of completeness for every batch would double the bytes per ID. Now only a batch with old rows on an upgraded shard has one |
| Below that floor, a retry of such a batch gets the cause `retention` | 204 may be false, and `earlier_attempt` advises a new ID, which may apply the line twice |
| Keep records until the rollups floor | Remember which days have lost records, and refuse batches with an ID there. The documented import of history (delete, `--keep`, import) is exactly what such a retry looks like, and the Go client always has an ID. It would have needed a new parameter by which a client swears that its batch is new |

Wrong guess: that the conservative answer could apply to every old record. `TestTieredDataDirectoriesOpen` retries a kept batch of 0.6.0, and expects 204. A record without omissions proves that one row was stored.
So if all rows of the part are of one day, and no selector has ever told their series apart, all were stored (`Store.ExpireTogether`).

**What remains.** Records that 0.6.0 or an earlier release has already dropped cannot be restored. A retry of such a batch, after a deletion and a later `--keep`, is equal to a new import in every byte,
so any rule that refuses the one refuses the other (`TestKnownIssueRetryOfABatchThatAnEarlierReleaseHasForgotten`).

**Cost.**

- A record is still 8 bytes per batch and shard, and 16 for 10 minutes. But without a selector it used to go with the readings, and now stays as long as the rollups, by default for ever.
  That is 0.7 MB a day and replica for each batch per second: 2 GB a day if 30,000 turbines each send a batch every 10 s.
- An expired line of a batch with an ID takes a record of 8 bytes, and its part a second round trip. It needs its shard's leader, and its turbine an entry of the directory.
- With `accept_partial=false`, a request with a malformed line no longer lists its expired lines too.

| Bytes per batch and shard in flushed segments (32,000 batches, 100 a second) | 0.6.0, by its format | Now, measured |
|---|---|---|
| With an ID | 16 | 16.1 |
| With a [scoped token](retry-identity.md) | 16 | 26.2 |
| With one expired line | 16 | 34.9 |

A merge after 10 minutes removes 8 bytes of each. Readings per server CPU second, in three alternating runs of 15 s on three cores of a busy machine (`fleet`, 400,000 readings/s, 12 shards, 50 dashboards):
0.6.0 had 2.15, 2.10 and 2.01 M, and a build with this and other fixes 2.01, 2.06 and 2.02 M. That is 3% less on average, and within the spread of the runs. `BenchmarkWriteLines` shows no difference beyond its noise of 20%.

Three random runs through a rolling upgrade from 0.6.0, with changes of floors and selectors and with deletions, found no false confirmation and no revived reading. Of the retried lines that were stored before the upgrade, 243 of 536 got the conservative answer `retention`.

`TestRetriesApplyOnceAcrossTheUpgradeToFormat7` runs the model on three nodes of 0.6.0, and upgrades one at a time. It retries while the last node is stopped, after the raise, and after a restore. No retry may undo a correction or a deletion, or confirm a row that is not stored.
Its first version failed for both planted bugs: a shard that ignores its unlisted floor, and one that takes a record of 0.6.0 for proof that all rows are stored.
A batch from format version 7 on must get its first answer. For earlier ones, the model tolerates or avoids these cases:

| Case | Why it remains |
|---|---|
| No retry while a node runs 0.6.0 | That node may lead the shard, and guesses the answer |
| A stored row may be reported as expired: only below the floor of the upgrade, with the cause `retention`. With `accept_partial=false` that is a partial write | Its record does not list the expired rows, and 0.6.0 must be able to read every record until the raise |
| A retry may store a row that the first answer has refused, once | 0.6.0 records nothing of a part whose rows are all expired, so the retry is equal to a first attempt |
| Two retries must agree only after the raise, and for a batch with a kept row below the floor only after the restore | Until the raise, the floor of the conservative answer still rises. Only [replicas that have applied such a row](go-client-kept-row-during-upgrade.md) can confirm it |
| 0.6.0 always has a selector | Without one it drops batch IDs; see above |
| A scoped batch is retried under its own scope, and until the raise every batch is | [Its record has no shared key](retry-identity.md), and a node sends none below format version 7 |

It used to avoid three more: batches of the Go client with several rows in a mixed cluster, any retry before the raise, and the retry of an unscoped batch under a scope. It also checks the Go client's cause now. 40 seeds passed.

**Tests.** `TestRetriesGetTheirFirstAnswerAcrossRetentionScopesAndARestore` (a model that tolerates no differing answer), `TestRetryClaimsOnlyWhatTheRecordsOfItsBatchShow`, `TestBatchIDLastsUntilTheRollupsFloor`,
`TestOnlyTheFloorOfAShardRefusesRows`, `TestRowIsNotRefusedForAnUncommittedFloor`. The churn workload again retries every batch, at any age, and requires 204.
