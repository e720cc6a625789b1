# Whatever is accepted can be read back

**Problem.** A merge of legal data once wrote a block that every replica called corrupt, and a legal answer overran a buffer. Each limit has a unit test,
but nothing took data at those limits through the whole system.

`TestAcceptedWritesSurviveMergesTieringCatchUpAndARestore` does so on three processes with one shard, and compares every type and bit with a map.

| | |
|---|---|
| Lines of every seed | Extreme numbers and timestamps, strings that each format must escape, tags of 16 KiB, field keys of 1 KiB, 2,500 sparse fields, type changes in more rows than a block has, corrections |
| One of these per seed | Equal strings of 64 KiB among short ones; a line of 15 MiB; a line of 65,536 fields, and sparse lines with those fields |
| Stages | Writes; a merge; writes; two merges; a catch-up by segments; tiering; an emptied node; `verify`; a backup; a restore; writes |
| Answers | After tiering, `readings` and `latest` in every format and layout on every node. After the other stages, one random format of each |

## Forcing merges

| Option | Why not, or why |
|---|---|
| Fill three tiers of 16 | 4,096 flushes |
| A store with a fan-in of 2 | It omits the parser, replication and the formats, and `TestAnyHistoryEqualsReplay` does that |
| **Write fillers until the manifest lists none of the earlier segments** | Chosen. A filler with a third of the weight of the data puts all segments into one tier. The first lines pass at least three merges, and the second ones two |

Wrong guesses: that a merged segment's file disappears at once, although a peer's download pins it for 20 s; and that a follower has flushed when a backup ends.

## Results

21 seeds passed, and none has found a bug in the server. The default three take 30 s on four cores. The wide layout of 65,536 fields gets the documented 422 on a node of 512 MiB, so the test omits it for that source.

| Planted bug | Detected |
|---|---|
| A merge reads only the first 2,048 columns of a wide block | Yes |
| A flush gives the sparse values of a wide block wrong timestamps | Only after lines of two out of 65,536 fields were added |
| `latest` drops a row with over 2 MiB of strings | Yes |
| A merge that accumulates small blocks drops the columns beyond 4,096 | No. Only the unit tests reach that path |

Not covered: NaN and infinity, which line protocol cannot write; the binary protocol; aggregates; deletions and retention.
