# `/ready` answers 503 in a healthy large cluster

**Found by** a model's test of 60 nodes with 1,000 shards, as processes.

**How it showed.** 36 of 45 checks failed with "660 shards have no reachable leader", while writes and queries succeeded.

**Cause.** A check needed an answer of every leader within 800 ms. Leader queries have a budget of 48 frames and then 6 per tick, and after the burst each query started its own frame. That allowed about 240 shards.
A larger budget would not do: checks on all nodes connect all pairs of them.

| Option | Verdict |
|---|---|
| Check only the node's own shards | Would answer 200 while another shard has no leader |
| Use the controller's observation | n calls to one node, and no answer while the metadata group is down |
| A window of shards that rotates | A constant rate, but still all pairs |
| **A tree of the shards' leaders** | Chosen. It needs no repair, since a missing inner leader makes the answer negative anyway |

**Fix.** Above 48 nodes, the nodes share one probe (`internal/cluster/readiness`). A node calls one relay, and about √shards leaders have √shards peers each. The result is valid for as long as before, and is refreshed ahead of its expiry.
A node asks directly only for the shards in which its replica has no leader, or to which its writes stall. Leader queries for a node that has a frame already no longer wait for the budget.

All 45 checks pass, and 4,000 of 4,000 on 200 nodes. One of 120 nodes answered 503 1.1 s after all others were paused, where its earlier result was valid for 5.2 s.
One broken link between a node and a leader no longer shows until a write needs it.

**Tests.** `TestNodesOfALargeClusterShareOneProbe`, `TestShardWithoutALeaderMakesEveryNodeUnready`, `TestOneBrokenLinkMakesNoNodeUnready`, `TestLeaderQueriesForOneNodeShareAFrame`.
