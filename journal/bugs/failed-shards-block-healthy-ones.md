# Failed shards blocked writes to healthy ones

**Found by** a model's reading of the journal, and an independent model's reproduction on six nodes, with two of one set killed.

**Symptom.** While gateways sent to 24 failed shards, one-line writes to a healthy shard waited up to 1.7 s or got 503.

**Cause.** Each shard counts for up to an eighth of the node's write window, so eight failed shards close it. The window is checked before a request is parsed, when its shards are unknown.

| Option | Why not, or why |
|---|---|
| Ignore shards whose last write timed out | Takes effect only after 3.7 s, when queued writes have been refused. And a request returns only when all of its parts have, so it hides which shards answer |
| Ignore shards without a known leader | Misses full disks, and a leader that does not answer |
| **The router reports the shards that have answered nothing for 1 s** | Chosen |

**Fix.** Their bytes do not count against the window. They share a second one, beyond which each takes one request at a time, so that a recovery is noticed and does not meet the whole backlog at once.

In the reproduction, the slowest healthy write took 1.66 s before (one run), and 0.02 to 0.07 s after (three runs).

**What remains.** In the first second of a failure, which looks like an election, healthy shards can wait too.

**Cost.** One pass over the node's pending writes per tick.

**Tests.** `TestManyFailedShardsDoNotFillTheWindow`, `TestShardIsStalledUntilItAnswers`.
