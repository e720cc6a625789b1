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

**Left.** Nodes of 0.2.0 cannot read the omissions, so the fault remains until the format version is raised. The Go client removes refused rows itself and does not send their fingerprints.
It always sees the refusal first, but if it crashes before reporting it, the client that completes its spool may report nothing.
