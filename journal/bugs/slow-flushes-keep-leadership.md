# A node with slow flushes kept its shards

**Found by** an independent model's test of real processes with a slow disk.

**Symptom.** With slow segment flushes and a fast WAL, the node's memtables filled. Writes to its shards waited or got 503, and `status` said healthy.

**Cause.** The latency probes time only the WAL, and a leader handed over only after a flush had failed.

**Fix.** A node hands over once its memory has been full for 1 s while flushes run, or once a backlog has had no completed flush for 5 s. `status` names the second case.
It stays if a peer has reported a backlog of its own in the last 10 s, or if the probes show an overload.

| Sign that the peers are no better | Verdict |
|---|---|
| They decline transfers while their memory is full | Not built. In an overload the first full node throttles all requests, so its peers may never fill |
| They decline while a quarter of their memory awaits flushes | Not built. A backfill keeps every node at that limit, so no shard would return to a restarted node |
| **A notice at that quarter, which only prevents this handover** | Chosen. It needs format 7 |

Three nodes of 256 MiB, 25 writes of 190 kB per second for 50 s, and a delay in each `fdatasync` of one node. One run each:

| Delay | Version | Writes sent | 503s | Slowest, s | `status` |
|---|---|---|---|---|---|
| 3 s | Before | 854 | 1 | 3.71 | healthy |
| | After | 1,205 | 0 | 0.10 | catching up |
| 20 s | Before | 494 | 8 | 3.71 | healthy |
| | After | 1,206 | 0 | 0.12 | stalled disk |

**Cost.** One record per peer and 200 ms while flushes are behind.

**Left.** Two slow nodes that share shards prevent each other's handover.

**Tests.** `TestLeaderWithStalledFlushesHandsOverUntilTheyResume`, `TestFlushBacklogOfAllNodesMovesNoLeader`.
