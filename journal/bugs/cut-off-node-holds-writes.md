# A node that is cut off holds each write until its timeout

**Open.** It costs availability, and no reading.

**Found by** a run on 486 machines, in which one zone was cut off from the other nodes, but not from the clients, for 25 s.
Throughout, its nodes answered `/ready` with 503, but held nearly every write for 3.7 s before its 503.
A client whose next URLs were in that zone waited for up to 33 s, and 30 of 41 million readings per second were acknowledged.

**Cause.** A write waits for a leader until `requestTimeout`, so that an election only delays it. Nothing on its path tells an election from a partition. It waits in one of two places:

| The node has cached the turbine's shard | Wait | Message |
|---|---|---|
| Yes | `routing.Router.dispatch`, for the shard's leader | "no leader is reachable" |
| No, as for a client that has just left another node | `directory.Router.resolve`, for the directory or a scan of the shards | "this node could not look up the shard of a turbine". It used to call every such turbine new |

**Options.** None was built, so the objections are from the code.

| Refuse at once if | Objection |
|---|---|
| No peer of the node's replicas has sent a frame for several seconds | The replicas of a node often share two peers. If both fail, it still reaches all other shards, and must serve their writes, also during an election |
| That, and the metadata group has no leader | Those two peers may be its majority, and known turbines must not need the directory |
| No node at all has sent a frame | The nodes of one zone still answer each other's leader queries |
| The write's shard has had no leader for several seconds, as for queries | It misses the wait for the directory, and each node pays one timeout for each of hundreds of shards. One shard without a majority would get quick refusals on every node, and those are [retried within milliseconds](../retry-avalanche.md): `refusalPolicy` would not hold them, because each admitted write earns three permits |

The most promising rule needs both signs: the peers are silent, and no leader of any shard has answered for several seconds although the node kept asking.
It needs a search that continues while writes are refused, a signal to both waits and to the binary protocol's route requests, and a short delay of each refusal to bound the retries.

**Workaround.** Route clients by `/ready`, or order their URLs so that consecutive ones are in different zones.

**Tests.** `TestKnownIssueCutOffNodeHoldsWritesUntilTheirTimeout` shows the first wait; the second has no test.
`TestNodeWithoutPeersOfItsReplicasWaitsForTheElectionOfAnotherShard` has the case that rules out the first option.
