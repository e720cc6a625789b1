# A node that is cut off holds each query for up to 11 s

This bug is open. Its fix, 13b7c1be, [was undone](#why-it-was-undone).

**Found by** a run on 486 machines, in which one zone was cut off from the other nodes, but not from the clients, for 20 s.
The held queries used up the dashboards' connections, so the median of all panels rose from 10 ms to 6 s. Many ended as "too many queries".

**Cause.** A query waits 1 s for its first attempt and 5 s for an election, after up to 7 s for the directory. Only a shard that had already cost
a query that time failed fast, so a node paid once for each shard, and follower reads always paid. Queries ignored the [signal that writes use](cut-off-node-holds-writes.md).

**Options.** The first three were not built.

| Option | Objection |
|---|---|
| Refuse in the HTTP handlers while the node is isolated | It adds a check to every query, and refuses follower reads that have an answer |
| Give each query 0.3 s, as for writes | It ends long follower reads of the node's own replicas |
| Mark all shards as leaderless | It misses the directory and follower reads, and refuses queries during the elections after the repair |
| Consult the signal after a failure, and record the result in the health table | Chosen. Each query lists that table already, and a node whose queries succeed refuses none |

**The attempt.** In `fanout/isolation.go`, which every query interface passed, an isolated node answered 503, "use another node":

- A leader read ends at its first failure. Later ones are refused before any lookup or call.
- A follower read of a shard without a local replica asks each replica once, since one may be in the node's zone. If none answers, that shard's follower reads are refused for 30 s.
- A follower read of an own replica works as before, unless that replica must catch up.
- An answer that has begun keeps its retries.

Every refusal checks the signal again, so the refusals end with the isolation.
The signal counted only whole frames, so in a test a frame that outlasted the 15 s for which congestion defers elections isolated a node. Now arriving bytes count as contact, for writes too.

Three of 18 processes were cut off for 25 s, and two of them got 20 queries of each kind per second. The table has the range of the two nodes, from one run of each build.

| Query, by its start | Before: median | Before: maximum | After: median | After: maximum |
|---|---|---|---|---|
| All shards, first 5 s | 6.2 s | 6.3 s | 1.1 to 2.1 s | 4.4 s |
| All shards, later | 21 ms | 6.2 s | 1 ms | 0.1 s |
| Uncached turbine, first 5 s | 4.5 to 7 s | 7.1 s | 4.4 to 7 s | 7.1 s |
| Uncached turbine, later | 48 ms | 7.1 s | 1 ms | 4 ms |
| Follower read of all shards, first 5 s | 6.2 s | 6.3 s | 3.1 s | 5.2 s |
| Follower read of all shards, later | 6.2 s | 6.3 s | 1 ms | 0.1 s |

The last refused query began 63 ms after the repair.

**Cost.** A query that begins in the last 6 s of an outage of over 4 s may be refused, where it used to wait and succeed. That includes a node that starts over 3 s before all of its peers.
A query with a cached plan takes no further lock, and `BenchmarkFarmPanel` shows no change beyond its noise of 20%. One that has to ask the directory lists the health table once more.

**Left.** The queries of the first 5 s still wait, and so does the first one on an idle node. A lookup that has begun keeps its deadline, and follower reads still wait for the directory.
A replica that returns without ending the isolation serves that node's follower reads only after up to 30 s.

## Why it was undone

An independent model found no wrong answer in 184,801 operations, but reads that used to succeed now failed:

| Case | Answered before | With the fix |
|---|---|---|
| Follower reads in a cut-off zone, after one of its nodes paused for 4 s | 56 of 56 | 19 |
| InfluxQL answers that had begun before an outage of 6 s | 6 of 6 | 0 |
| Leader reads of one turbine on a node with blocked inbound connections | 60 of 60 | 25 |
| Leader reads during repeated outages of 5 s | 60 of 60 | 22 |

The first breaks the promise of follower reads, whereas the old bug only delays a failure, and clients that are routed by `/ready` avoid it. A further attempt should admit one probing query per second, and track the delivery per request.
Only the counting of incomplete frames as contact stays.

**Tests.** `TestKnownIssueIsolatedNodeHoldsQueries`, `TestIncompleteFramesOnASlowLinkPreventIsolation`.
