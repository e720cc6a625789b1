# A node that is cut off held each write until its timeout

**Found by** a run on 486 machines, in which one zone was cut off from the other nodes, but not from the clients, for 25 s.
Throughout, its nodes answered `/ready` with 503, but held nearly every write for 3.7 s before its 503.
A client whose next URLs were in that zone waited for up to 33 s, and 30 of 41 million readings per second were acknowledged.

**Cause.** A write waits for a leader until `requestTimeout`, so that an election only delays it. Nothing on its path told an election from a partition. It waited in one of two places:

| The node has cached the turbine's shard | Wait | Message |
|---|---|---|
| Yes | `routing.Router.dispatch`, for the shard's leader | "no leader is reachable" |
| No, as for a client that has just left another node | `directory.Router.resolve`, for the directory or a scan of the shards | "this node could not look up the shard of a turbine". It used to call every such turbine new |

**Options.** None of these was built, so the objections are from the code.

| Refuse at once if | Objection |
|---|---|
| No peer of the node's replicas has sent a frame for several seconds | The replicas of a node often share two peers. If both fail, it still reaches all other shards, and must serve their writes, also during an election |
| That, and the metadata group has no leader | Those two peers may be its majority, and known turbines must not need the directory |
| No node at all has sent a frame | The nodes of one zone still answer each other's leader queries |
| The write's shard has had no leader for several seconds, as for queries | It misses the wait for the directory, and each node pays one timeout for each of hundreds of shards. One shard without a majority would get quick refusals on every node, and those are [retried within milliseconds](../retry-avalanche.md): `refusalPolicy` would not hold them, because each admitted write earns three permits |

**Fix.** A node is isolated once no leader of any shard, and no majority of any shard's replicas, has answered it for 4 s (`routing/isolation.go`).
Replicas answer during an election, and the nodes of one zone are no majority. After 1 s without such contact the node queries one shard per tick, with or without writes, so silence is evidence and a repair is noticed.
A node without replicas searches only after a request has lacked a leader: in the first version, idle spare nodes sent queries every second.
The bytes of an incomplete frame count as an answer. [Queries](cut-off-node-holds-queries.md) do not use the signal.
The 4 s exceed a request's timeout: a shorter outage causes no refusal that it did not cause before.

An isolated node does not refuse at once. It gives each request a deadline of 0.3 s, which bounds both waits and the route requests, paces the retries, and lets a write succeed whose leader is back.

With one of three processes behind a partition, writes of known and new turbines took 3.7 s if they began in its first 4 s, and then 0.2 and 0.3 s. The first write after the repair took 0.13 s.

**Cost.** One atomic load per request. A write that begins in the last 3.4 s of a longer outage is refused, where it used to wait and succeed.

**Left.** A request that waits for the directory when the isolation begins keeps its deadline. A node that still reaches one shard is not isolated, and holds the writes for the others.

**Tests.** `TestIsolatedNodeRefusesWritesQuickly`, `TestIsolatedNodeShortensTheRequestTimeout`, `TestIsolationEndsWithoutWrites`, `TestWriteOutlastsAPartitionOfThreeSeconds`.
`TestNodeWithoutPeersOfItsReplicasWaitsForTheElectionOfAnotherShard` has the case that rules out the first option.
