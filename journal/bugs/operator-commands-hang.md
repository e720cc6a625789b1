# `backup` and `verify` hung beside one faulty node, and a token ended `dev`

**Found by** independent models' tests of the operator's tools on real processes. The last was a lead from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one stalled or full disk of three, a backup of an idle cluster failed after 5 minutes | A leader notices its disk only through the WAL, which an idle one never writes | A backup's flush also writes the WAL, hands the shard over if the flush fails, and ends once the leader has gone | `TestBackupPassesOverAnIdleLeaderThatCannotFlush` |
| `verify` waited 48 hours for a paused replica | A digest may take that long, and a paused process keeps its connections | The caller probes the node during the call, and gives up after 10 s of silence, or 2 s for its next shard. A paused leader is watched too | `TestVerifyNamesAPausedReplica` |
| `verify` waited for a replica whose disk blocks reads (a lead from reading) | Its process answers the probes | The replica gives up once its digest has read nothing for a minute | `TestWatchdogEndsABlockedReadButNotASlowOne`, without a real disk |
| `verify` and `delete` waited for ever if the first node of `--url` was paused (found by a later test) | Their requests had no timeout, and the first fix watched only the calls between nodes | They start with a node that answers, and ping it during the request. A confirmed deletion then fails instead of being repeated, since the paused node could apply it after a reported success | `TestVerifyPassesOverANodeThatPauses`, `TestDeletionIsNotSentToAPausedNode`, `TestDeletionOnANodeThatPausesIsNotRepeated` |
| With TLS, they still hung if the node paused during the request (found by a test of that fix) | Each ping failed at the transport's TLS handshake timeout of 10 s, and only its own timeout of 20 s counted | Any timeout of a ping counts, also for `export` and `query`. With TLS, a node thus has 10 s for the handshake | `TestTLSHandshakeTimeoutCountsAsUnresponsive` |
| `verify` waited 25 s for every remaining shard if its first node paused during the run (the same test) | Each shard started at the first URL | A URL that has timed out moves to the end | `TestVerifyPassesOverANodeThatPauses` |
| `token create` ended `dev --turbines`, which deleted its data | The generator's 401 ended the command | Only the generator stops | `TestFirstTokenStopsOnlyTheGeneratorOfDev` |

An empty log entry would also have probed the disk, but the next backup would then copy a new segment of every idle shard.

**Cost.** One WAL record per flushed shard and backup; two probes per second and running digest.
The reproductions for the stalled disk, the full disk and the paused replica pass.
