# Cluster formation and the cluster map

## Problem

One command line has to serve a first start, a restart and a start on an empty disk. A cluster may be created only if no founder has
ever belonged to one, and 1,000 founders have two minutes.

## Formation

| Option | Calls for 1,000 founders | Verdict |
|---|---|---|
| Every founder polls every other | 1,000,000 per round | Not built |
| Derive the cluster ID from the seed list | 0 | Not built: a second cluster would have the same ID as the first, and old disks would pass as its members |
| The first seed polls; the others fetch its map | 2,000, plus 2 per founder and retry | Chosen |

A nonce on the poll is not enough. A founder can answer "never a member" and receive an earlier cluster's map a moment later. Two rules close that:
the coordinator polls twice and requires the same process nonces, and a founder discards a map that it requested before its last answer.
Each has a scripted test in `internal/metadata/formation_test.go`.

A founder that missed the creation and a node on a wiped disk take the same path: fetch the map from any member, and take the ID that the name has there.
Neither needs the metadata group, and formation has no crash recovery of its own.

Measured with `sensorlog dev`, confined to 8 cores of a 32-core machine that was otherwise busy (load average 24 or more):

| Nodes, shards | First to last founder has its identity | Process start to `/ready` on 9 nodes | Idle CPU, median node | Idle CPU, controller |
|---|---|---|---|---|
| 300, 300 | 1.9 s; 1.5 s | 7.2 s; 6.7 s | 1.55%; 1.50% of a core | 10.3%; 4.2% |
| 1,000, 120 | 5.8 s | 35.6 s | 0.67% | 2.7% |

The 1,000 processes saturated their 8 cores, so those CPU figures are lower bounds, the median node there holds no replica, and the metadata group
changed leader several times. 1,000 nodes with 1,000 shards were not run on one machine.

## Map and failure detection

The whole map is one gzip-compressed JSON value, overwritten in the metadata group: 23.8 kB for 1,000 nodes and 1,000 shards (test names, without addresses).
That is small enough to need no deltas. It is pushed down a tree with fan-out 8, and gossip with one random peer every 5 s repairs a miss.

The controller polls the nodes instead of receiving heartbeats, at 15 ms per node, so its call rate is at most 67 per second at any size. The same call
serves `status`, which therefore works without the metadata group. Detection takes up to 15 s at 1,000 nodes; only healing depends on it, not failover.

## Limits met

| Limit | Evidence | Change |
|---|---|---|
| The planner searched all nodes for every replica | 539 ms per round at 1,000 nodes | Skip groups that cannot improve: 4.8 ms |
| A status request reaches every node, and `dev` made one per second | 10.3% of a core on the node that served them, at 300 nodes | `dev` polls every 50 ms per node, and a survey is reused for longer: 4.2% (one run each) |
| `/ready` on every node probes every shard | By reasoning; not measured | Answers are reused for 50 ms per node, and only shards without a leader are probed again |

A node that has surveyed the cluster holds about one connection per node (1,021 descriptors at 1,000 nodes); the median node held 27.

## Bug

`UpdateRecord` took "the record now has my value" as success. Four nodes that each incremented a counter 10 times ended at 14.
The controller now reports a conflict explicitly.

## 600 processes on 21 machines

984 machines took 68 to 78 s to form. A cheaper model has 20 processes per core on 18 one-core and 3 four-core machines, with 600 shards, and each member of the metadata group on another machine.
Idle, they keep the cores 40 to 60% busy. Seconds from the start, one run each:

| Build | All are members | First controller | Controllers in all | `/ready` on one process per machine |
|---|---|---|---|---|
| 0.3.0 | 9 | 20 | 5 | 36 to 46 |
| Later, before these changes | 14 | 28 | 4 | 54 to 62 |
| Nodes search for the metadata leader briefly, after random delays | 12 | 19 | 8 | Not within 62 |
| And the controller starts one call per 5 ms | 10 | 16 | 7 | 38 to 45 |

- Every node must read the placement from the metadata leader. Its random delay had passed before there was a leader, so all nodes searched during the election and then called at once.
- A new controller pushed the map and opened 256 connections at a time for its first reports. Its machine was then full, its commits were slow, and it lost or handed over its leadership. In the third run that repeated every 7 s.
- The last 10 s are the probe of `/ready` itself, which dials every leader at 100 a second.

The last row is no better than the first, and the runs vary as much as the builds. The leadership still changes, mostly because these members share a core with 19 other processes. So the target remains unproved.
With all five members of the metadata group on one such core, 720 processes did not form within 76 s.
