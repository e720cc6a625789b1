# The token check extended a write's timeout

**Found by** the latency check of the random fault tests, and separately by an independent model's test of restarts. **Fixed.**

**How it showed.** Just after a restart, a write could get its answer after up to 6 s, against the promised 4 s and Telegraf's timeout of 5 s. No data was lost.
The fault tests showed it only on a machine that lost half of its CPU time, where the peers of a restarted node were slow to start.

**Cause.** A restarted node without TLS waits up to 2.25 s for another node to confirm that the cluster has no tokens. Any node waits as long for a token that it does not know.
The write's timeout of 3.7 s began only after these waits.

**Fix.** The time of the check counts against the write's timeout, and two consecutive waits end after 3 s in all.
With real processes and a peer that started 1.3 s late, the answers came after 3.7 s instead of 5.4 s, or 5.8 s with TLS and a new token.

**Cost.** Such a write has less time for an election, so it can get 503 where it would have succeeded late.

**Test.** `TestTokenCheckCountsAgainstTheWriteTimeout`.

**Wrong guesses.** That the deadline counted ticks; that new connections waited for the growth of the descriptor table; that single cores stalled. Probes of the last two saw no delay over 0.3 s.
Tracing each request then showed that the late handlers had started at once, on old and new connections. The same failures had [a second cause](history-counted-its-own-compression.md).

**Queries.** A `timeout` in the URL now limits the check and the query together (`TestTokenCheckCountsAgainstTheQueryTimeout`).
One in the body of a POST begins after the check, because a node reads no body before it has checked the token.
