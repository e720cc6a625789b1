# The directory forgot turbines in an unnoticed rollback

**Found by** the search for other caches like [the IDs](stale-cached-ids.md), and reproduced on nine processes. The metadata group's disks were rolled back without their witnesses. `status` said healthy, reads by turbine lacked writes that were acknowledged afterwards, and other nodes assigned those turbines to a second shard.

**Cause.** Only a new epoch of the metadata group made its leader distrust the table.

**Fix.** In each term, the leader reads every shard's turbines from any replica. If the table lacks one, or its farm lacks the shard, it rebuilds. Its lookups wait up to 0.5 s for the first pass, and later ones repeat the shards that did not answer.

At first, lookups were answered after those 0.5 s, so that a dead shard would not stop new turbines. A turbine on a shard that answered late was then still denied, or assigned again.
Now the leader gives only the answers that it has until every shard has answered. For an unknown turbine, an unknown farm, a farm's further shard and a deletion by farm, the reply carries an error. Known keys that share the call still get their routes.

**Cost.** If a shard has no readable replica at an election of the metadata group, new turbines get 503 until it has one. A paused replica would have held them for 2 s, so the next replica is asked after 0.2 s.

**Tests.** `TestLeaderRebuildsATableThatLacksStoredTurbines`, `TestRolledBackTableDeniesNoTurbineOfAnUnreachableShard`, `TestPausedReplicaDelaysANewTurbineByLessThanASecond`.

## The comparison began too late

**Found by** an independent model's test of the fix above. Only a lookup started the comparison, and a cluster with warm caches has none for days. A shard that failed in that time blocked all new turbines.

**Fix.** Each member of the metadata group checks twice a second whether it leads, and then runs the comparison. That starts no rebuild, which still waits for a lookup.
On 12 processes with three killed, the first write got 503 before and 204 after.

**Cost.** Two linearizable reads per second on the leader, and the table is loaded at each election. A shard that is already down at the election still blocks new turbines: nothing else proves that it lacks them.

**Tests.** `TestShardThatFailsBeforeTheFirstLookupBlocksNoNewTurbine`. The last section has the rest.

## Routes that no row had used (partly open)

**Found by** a model's reading of the fix. A node had cached the route of a turbine and wrote it after the comparison. The write was acknowledged, and the table denied the turbine.

**Fix.** Each reply states the table's position: its epoch and its number of turbines and listings. A node keeps the greatest, and the new leader asks for it. A table below it is rebuilt,
which raises the shards' epochs and so invalidates the route. Nodes that do not answer are asked again, but block nothing after the first 0.5 s.

| Option | Why not |
|---|---|
| Wait for every node | One dead node would block all new turbines |
| Rebuild at each election | Needs a leader for every shard, invalidates all caches, and there are 65,535 epochs |
| Repeat the comparison with the catalogs | Too late: another node has by then assigned the turbine to a second shard, and a rebuild keeps only one |
| Record each assignment on its shard, and look it up again before its use | Prototyped and discarded; see below |
| The leader writes its position to a data shard in the background | Misses the last assignments before a crash, and a shard that rolls back too. Not built |
| Ask all nodes of a large cluster | The relays exist because a small leader cannot take a connection per node |

The prototype wrote a marker for each turbine before a node first used its route, and then repeated the lookup. The known issue's test passed, but there were two counterexamples:

- A node with a cold cache cannot tell a new turbine from a stored one, so the writes of known turbines needed the second lookup too. `TestRolledBackTableDeniesNoTurbineOfAnUnreachableShard` failed.
- It is not complete, as was first assumed. An old disk holds all replicas of its node, and in a cluster of three nodes the shards roll back with the metadata group. With that fault, the test failed as before.

**What remains.** The node with the route does not answer until the table has grown past its position, or its reply is still in flight. Above 16 nodes: the route's relay has restarted.
All need two old disks of the metadata group, which are outside the fault model.

**Cost.** One call per node or relay at each election. A paused node delays the lookups of the first 0.5 s.

**Tests.** `TestLeaderRebuildsATableThatLacksACachedRoute`, `TestLeaderComparesTheTableWithANodeThatAnswersLate`, `TestLookupDoesNotWaitForAnUnreachableNode`.

## A shard that was down at an election blocked all new turbines

A defense against a fault outside the model caused an outage inside it. The table can lose a committed record only if a majority of the voters lose data, and each of those recovers under a new, random lineage.

**Fix.** A leader whose table is complete logs the voters' lineages, and again whenever one changes. The next leader waits for the comparison only if most of them have changed or left. Otherwise the comparison runs in the background, and still starts a rebuild if it finds a loss.

- The leader's own lineage is not enough: an intact but lagging C can lead after A and B have rolled back. C knows their new lineages, because their recovery needs its report.
- A leader that waits logs nothing, so a second election does not end the wait. The record has the number of voters, so removing the changed ones does not end it either.

**What remains.** A power loss of most voters beside a shard without any replica still blocks. A wrong vouch for one old disk, and two memory snapshots, no longer do; both already lose writes.

**Test.** `TestShardThatIsDownBlocksNewTurbinesOnlyAfterMostVotersRebooted` replaces the known issue's, whose shard had never answered since the cluster's creation.
On 12 processes, with the metadata leader and all replicas of three shards killed, 18 of 24 new turbines were written, and none before. The other six were assigned to those shards, and get 503 until they return.
