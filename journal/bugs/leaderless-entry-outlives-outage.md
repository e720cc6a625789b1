# An election failed a query at once after an earlier outage

**Found by** an independent model's test on real processes. A query failed on a shard without a majority. The shard recovered and took writes for 12 s.
Its leader was then paused, and the next query got 503 after 20 ms: "has had no leader for more than 5s".

**Cause.** Only a later query, or 30 s, removed an entry of `leaderlessShards`.

**Fix.** The background search starts with the first entry, and repeats until none is left. The same query gets 200 after 1.2 s.
Using only the answers to writes was rejected without a trial: a node that does not write to the shard gets none.

**Test.** `TestQueryIsRetriedAfterAnOutageHasEndedWithoutQueries`.

**Cost.** A node sends leader queries for up to 30 s after the last failed query, within the router's existing limits.
An entry can outlast the outage by one attempt of the search, about 1 s.
