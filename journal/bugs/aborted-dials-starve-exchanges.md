# Aborted dials starved queries and the directory

**Found by** `TestRandomFaultsWithChurn` on overloaded cores; see [churn-on-overloaded-cores.md](churn-on-overloaded-cores.md). Both seeds failed again at f1f4ad5.
A `go test -overlay` of the harness saved each node's goroutines, metrics and CPU profile whenever a wait passed 45 s.

**How it showed.** With 7340001, the nodes logged about 17 aborted TLS handshakes a second for eight minutes, until the load ended. Rebuilds of the directory kept failing with "waiting for a connection",
and a new turbine's write was never acknowledged. With 8140017, the status showed changing nodes as down, 333 goroutines waited for a connection, and handshakes took 11% of the CPU time.

**Cause.** Two dials to a peer could run at a time, and each ended with its caller's timeout of about 1 s. A caller got a dial slot only after it had waited for part of that time,
so it aborted the handshake, and so did the next. The directory shared those slots with the queries. A peer's refusal of a query closed its connection too, as did a caller whose context had already ended.

**Fix.** A dial outlives its caller, and its connection joins the pool. The limit applies per path. A refusal and an ended context leave the connection open.

**Tests.** `TestExchangeSucceedsIfEveryHandshakeOutlastsItsCaller`, `TestExchangeWithACanceledContextLeavesThePoolIntact`, `TestDialsForOnePathDoNotBlockAnother`, `TestPeerErrorKeepsTheConnectionReusable`.

**Cost.** Up to six dials per peer instead of two. A dial that began in a partition keeps its slot until its own timeouts: 3 s to connect, and 5 s for the handshake.

## Runs

Each ran once, on two cores. The other load was not controlled, so the rows are no exact comparison. No checked history had a lost write or a wrong answer.

| Seed | Build | Other load | Result |
|---|---|---|---|
| 7340001, six nodes | Before | Compilers | Failed as above |
| | Fix, with one limit for all paths | Compilers | Every write was acknowledged. **Failed:** some 503s took 5.0 to 5.5 s. The run's limit of 20 minutes ended the last comparison |
| | Fix | Little | Passed in 847 s |
| 8140017, seven nodes | Before | Compilers | Failed as above; 8,466 failed handshakes |
| | Fix, with one limit for all paths | Compilers | **Failed:** nodes still counted as down for 90 s |
| | Fix | Little | No wait timed out; 1,250 failed handshakes. **Failed:** some 503s took 5.0 to 6.3 s, and no requested rebuild was acknowledged. The limit of 20 minutes ended the last comparison |

## Open

Beside the compilers, each of seven nodes had 0.15 cores, and spent 40% of that on garbage collection at its limit of 64 MiB. The harness's proxies shared those cores. Answers then take longer
than the fixed timeouts of elections, queries and status reports. A node is "down" whenever one report takes over 1 s; no state is stuck. Timeouts that adapt to the load were not tried.

**Tried, and not kept:** reading a canceled exchange's reply for up to 2 s, to reuse its connection. In a partial run at 0.12 cores per node, shards still lacked leaders, and peers would compute abandoned queries for longer.
That run had 155 handshakes of HTTP calls in progress, which have no limit on their dials.
