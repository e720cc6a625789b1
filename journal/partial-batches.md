# Retries of a batch that was stored in part

**Problem.** When the series limit refused some lines, the receiving node removed them and sent the rest under the same batch ID. Once there was room, a retry passed the limit,
was recognized as a duplicate, and got 204 for lines that were never stored. The first answer may have been lost, so the client never learned of them.
`TestRetryReportsLinesThatTheSeriesLimitRefused` reproduced the same fault with a 400: it said that all other lines were stored, and one was not.

| Option | Why not, or why |
|---|---|
| Refuse the whole batch with 503 | Built first for a full directory. A gateway with one wrong line in every batch stores nothing |
| On a duplicate, report the lines whose series are undefined | The gateway's next batch defines those series as soon as there is room, and the retry gets 204 again |
| File the batch under a key derived from the omitted lines | A retry with other omissions has another key. It applies the known lines twice, and undoes corrections |
| Record only that something was omitted | The retry cannot name the lines, and a client that sends all of them under a new ID undoes corrections |
| Store the omitted lines in the retry | Needs the same record of what was omitted, and gives up atomicity on a shard |
| **Record each omitted row beside the batch ID** | Chosen. They are ordinary batch records, so flushes, merges, transfers, backups and retention needed no change |

A row is identified by a hash of its source key, timestamp and field names. An ordinal would shift when the retention floor passes an earlier line.
A duplicate costs one more lookup, for the record which says that the batch has omissions. Only then does a background job compare the rows. A refused line costs one batch record for as long as the batch is retained.

| Why lines are left out | What a retry does |
|---|---|
| Series limit, series memory | The shard has their records, and reports them |
| Full directory | Their shard is unknown, so every part lists them. A shard that got no part stores them. Above 262,144 records in all, the batch gets 503 |
| Retention, on the leader | The logged floor never falls, and is checked before the ID |
| Retention, on the receiving node | Another node and the shard may not have that floor yet. So the part waits until the shard has logged it, which takes up to 2 s, and only if a line is between the two floors |
| A dropped series | Nothing is left out. The rows are sent again with names, and then the series limit applies |
| A large write in pieces | With an ID, a shard's part is never divided |
| Every line of a shard | The shard does not record the ID, so the retry stores them |

## Format version 1

Nodes of 0.2.0 cannot read omissions, and the first fix went on trimming batches until the format version was raised. `TestBatchWithIDIsNotTrimmedInFormat1` reproduced the 204.
Until then a part with an ID is now never trimmed for the series limit or the receiving node's floor, and the answer is 503. That holds a gateway with one bad line for the length of an upgrade, and loses nothing.
A batch that 0.2.0 itself has trimmed left no record, so nothing can be done for its retry.

## The Go client

The client removed refused rows itself, and sent the rest under the same ID. A second client with the same batch, such as the successor of a crashed one, got success (`TestGoClientRetryReportsRefusedRows`).

| Option | Why not, or why |
|---|---|
| Write the refusal to the spool before sending the rest | Does not cover a program that repeats a `Batch.ID` without a spool |
| The client sends the fingerprints of what it removed | Does not cover the released clients |
| The node trims, and answers "committed, except these rows" | A released client ignores the rows of that outcome, and would lose them silently |
| **The node trims and commits, and then gives the old answer "send the rest"** | Chosen. The rest is a duplicate. Same messages and the same two requests as before, and the released clients are fixed too |

Rows that a full directory refuses never reach a node, so the client does send their fingerprints. Before, it held the whole batch, and 16 such batches stopped it.
A second gap was between renaming a failed batch's file and the program's `Wait` or `Flush`. Leaving the file for the next client to send again would reorder it after later batches, so the error is stored beside it instead.

## accept_partial=false

The series limit, the directory limit and a shard's floor refused lines after other shards had committed, so the other lines were stored.

| Option | Why not, or why |
|---|---|
| Only stop resending the trimmed part | Atomic on that shard alone. It suffices for a request with one part, which takes no further round trip |
| Define the series first, in an entry without readings | A rejected request would use up the limit |
| Two-phase commit | A coordinator's failure would block shards, for the sake of one parameter |
| **Send each part as a lookup first** | Chosen. A leader takes a lookup through the floor and the series limit, and 0.5.0 does too, so it needs no format version |

A limit that is reached between the lookup and the write still gives a partial write, and says so. That includes shards that each fit into a node's series memory, but not together. The cost was not measured.
A retry said "nothing was stored" although its first attempt had stored lines, if a limit or a floor came between the two. So a refusal of a batch with an ID first looks that ID up, and a recorded batch is completed as a partial write.
At first the refusal was not recorded, which let a delayed attempt through, and a malformed line skipped the lookup, although a node of 0.5.0 may have stored the other lines.
Now each shard logs the ID with all its rows as omissions before the 400. A shard that has the ID with other omissions turns the request into a partial write.

| Record | Why not, or why |
|---|---|
| The Go client's cancellation | A node of 0.5.0 answers a line protocol retry of a canceled ID with 204 |
| Under a derived ID, which keeps the sender's free | The delayed write would not meet it |
| **Every row as omitted** | Chosen. Every release reports those lines. It costs a batch record per line, and corrected lines need a new ID |

A malformed line is refused by every attempt once the format is 6, so it takes only the lookup, and leaves the ID free.
Wrong guess: that the lookup flag could be set last. Writing the header clears the flag of the omissions, and the shard took them for malformed rows.

## A model of the answers

`TestRetriesMatchTheirAnswersAtTheLimits` mixes writes, retries, corrections, deletions and rebuilds, in line protocol and through the Go client. A row must take effect at the first answer that does not refuse it, and never again.
Nine runs of 225 steps passed. In clusters that mixed this release with 0.3.0, 15 runs of line protocol passed, and the Go client lost a row in a retry: a node of 0.3.0 lets the client trim without a record.
The client could send the fingerprints of those rows, but that node refuses them, so every such batch would stall against a cluster of 0.3.0. The gap stays until the upgrade ends.
