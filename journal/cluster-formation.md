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

## Formation without the metadata leader

360 machines took 16 s ([where-the-time-goes.md](where-the-time-goes.md)). The model here is processes on four cores of a busy machine, with as many shards as nodes.
The time runs from the start of the last seed to `/ready` on 30 nodes. From 100 processes on, the four cores are saturated, so the times overstate what separate machines need. No run on separate machines is part of this section.

| Processes | Before | After | CPU time per node, before; after | Descriptors of the median node |
|---|---|---|---|---|
| 100 | 21; 26 s | 3.6; 4.5 s | 0.72 to 0.90; 0.14 s | 250; 46 |
| 150 | Not run | 4.3 to 5.4 s in five runs | 0.12 s | 37 |
| 200 | Not within 90 s | 24 s while the placement was still read; not repeated | Over 1.8 s | 332 |
| 250 | Not run | 15.4 s, with three controllers | 0.24 s | 56 |

| Cause | Work at n nodes | Change |
|---|---|---|
| Each node confirmed its disk for the tokens. That needs two nodes with data, and a new cluster has none, so it asked 8 other random nodes again and again | All pairs connect. Likely the largest cause here, and absent from the earlier diagnosis | A founding process confirms nothing |
| Each replica read its placement from the controller, after a random delay of up to 10 ms per node | n calls and n leader searches on five nodes | A founding process skips it in term 0 |
| Each member of the metadata group asked all nodes for their maps | 5 n connections | The same |
| Founders asked the first seed for the map, every 3 ms per seed, and a random seed too | n maps from one core, up to 4.5 s late at 1,000 | A tree of seeds with fan-out 16 |
| The coordinator waited as long before it polled the last seed again | Up to 4.5 s | 3 ms per missing seed |
| All nodes read five clocks at once, and again at the same moment of each minute | 5 n connections per minute | Spread over 3 ms per node at the founding. Later at a random phase, and at most 3.3 calls a second per member |
| A new controller pushed the map, audited the directory and collected reports at once | Its node became slow, and was deposed | Above 64 nodes, the reports wait for 2 s, or 3 ms per node |
| `/ready` dialed every leader | n² | [Shared probe](bugs/ready-fails-in-large-clusters.md) |

Two changes were measured by themselves, on 150 processes. Skipping the placement took the time from 6.8 to 8.1 s down to 3.5 to 5.6 s. The controller's delay gave one controller and no verdict of a slow leader in three runs,
against 3, 2 and 1 controllers and 3 to 8 verdicts; it does not change the time to `/ready`. The other changes were measured only together: 21 s to 5.9 s on 100 processes.

### When the placement can be skipped

| Option | Verdict |
|---|---|
| Whenever all reports are in term 0 | Unsafe. Three former founders on copies from before their first election look the same. It is a mutant of the simulation now |
| If the map still lists the disk's ID | The same copies have that map |
| **If this process drew the disk ID that the map lists** | Chosen. The evidence is in memory, which no restored disk brings back. It equals the trust in a valid witness |

The first build lost the mark when the pre-poll ended, and so skipped nothing. Only a count of the calls by path showed that.
Marking the first processes in all runs of the simulation shifted the timing of every script. One then failed, because it ignores a refused drop of a leader. So the earlier runs are unchanged, and founding processes have their own, with extra faults in the first 300 ms. 2,000 seeds pass.

### What remains

- The creation delay of 1 s, which guards against a second cluster, and two polls of all seeds by one core. Building the first map of 1,000 nodes takes 39 ms, and decoding it 9 ms.
- A restore and a reboot of all nodes still read the placement from the controller.
- An idle node uses 1.0% of a core at 60 to 200 nodes, and `/ready` once a second on all 200 adds nothing measurable. The metadata leader uses 4 to 5%, against a target of 2. The profile shows its poll of the nodes,
  50 to 67 calls a second at any size. A slower poll would delay healing and moves.
- With tokens, each node also reads the scoped tokens from the metadata leader, 200 calls a second in all. That was not measured.
