# The layout of the control plane

## Problem

One type, `metadata.Agent`, had 47 fields and 106 methods. It held formation, the distribution of the map, the controller, forced recovery and the status,
mostly under one mutex. The controller read the clock and made calls in the middle of its decisions, so only process tests reached it, and no mutant changed it.

## Packages

Each job has a package and a type, and `metadata` only assembles them. Two couplings needed a decision:

- The answer to a formation poll must be atomic with the adoption of an identity. Both are now under the mutex of `membership.Member`, which `mapsync` reaches through one callback.
- A procedure used to hold its handler, so a caller depended on its server. `rpc.Procedure` is now only a declaration, and a client package does not import the controller.

Wrong guess: that exporting a field changes no format. `Map.encoded` became a key of the map's JSON, and a decoded map then lost its encoding. The identity tests found it. It is a method now.

## Reading the map

`Syncer.ReadMap` takes one of three levels: cached, a quorum of nodes, and linearizable. Two readers keep a loop of their own, built from the same two fetch functions:

| Reader | Why no level fits |
|---|---|
| The metadata group's replica after a reboot | It must hear from one present voter, so all but a minority of that group's size must answer. The token check needs only two nodes, because its write went to all. One quorum for both would weaken the first, or close a cluster that has lost three of five nodes |
| A forced recovery | It runs when no quorum exists. It takes the newest map of any reachable node, and refuses if it has heard of a newer one |

## Stalled moves

Two tables tracked each learner's lag: one to cancel a move, and one to warn in the status. One record per shard now serves both. The two timeouts stay distinct:
a learner's doubles with each stall, so that a large segment gets through, and the warning's spans all attempts, so that retries do not hide a stall.

The explanation of a move that cannot start stays in `placement`. Any node computes it from the reports, so it is there while the controller is down.
The controller's own health stays apart for the same reason: a blocked controller cannot report itself.

## Conditions

A report's conditions are one bit set. On the wire each keeps its boolean key. A list of names would be shorter code, but a node of 0.5.0 would read
a recovering replica as a healthy one, so it would need both forms and a format gate. `replica.Status` and the HTTP status keep their booleans.

## The controller as step functions

`rules.State.Step` decides from an observation, and `StepTask` returns one action of a membership change at a time. The simulation models the groups
instead of running `replica.Host`, so a seed of several simulated minutes with up to about 20 nodes takes 25 ms. The cost is that it cannot find a disagreement between the model and consensus.

Seed 1994 found a bug that the earlier code had too. A promotion that had timed out reached the leader after its move was canceled, and the target's node then left the map.
The map could not record the fourth voter, so the group never settled or moved again. A task now removes such a voter. Keeping the node in the map until the
task ends would not do, because the next controller does not know of the task.

Three expectations of the simulation's first version were wrong:

| Expectation | Actual behavior |
|---|---|
| A cluster with a cut-off node comes to rest | Balancing retries that node, with doubling timeouts, for as long as the load is uneven |
| No stall is reported once all voters work | An orphan that a failed disk cannot delete is reported as a move without progress |
| The rules never propose an invalid map | They may record a move to a node that was removed after the plan. The writer's validation refuses it |

Of five mutants, the simulation finds four within three seeds. It misses the update of a group of another version, because a shard has one task and
a deposed controller commits nothing. A unit test covers that check.
