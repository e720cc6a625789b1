# A group's first election

## Problem

A group [waits for good](bugs/new-cluster-ready-before-its-controller.md) if one founder dies before its first election. Two rules cause that, and each has a purpose:

| Rule | Purpose |
|---|---|
| A founder starts as recovering, and polls every peer | Its disk may be an empty or old copy of one that has voted |
| The first election needs every vote | Every founder then has evidence of it, and one in term 0 on its first disk proves that there was none. It [proves nothing about a forced start](bugs/two-empty-disks-after-a-forced-start.md) |

**Both rules stay.** A founding by a majority was built in e9919f0a, and removed before its release, because it [let replicas diverge](bugs/majority-founding-left-no-evidence.md).

## Options

| Option | Result |
|---|---|
| A majority of any replicas in term 0 | Unsafe with one old disk. A and B commit, A returns on a copy from before that, and founds a second history with C |
| The controller forces the recovery of a pending shard | It leaves one copy for a while, and helps neither the metadata group nor a new cluster |
| The controller excuses a dead founder in the map | The same for the metadata group, and it needs a second state for the time after the election |
| A process that is older than the group starts its replica as trusted, and a majority elects after 3 s | Built and removed; see below |
| **Every founder votes** | Chosen. The wait delays only groups that have never acknowledged a write, and a restart of the founder or a forced recovery ends it without loss |

## The failed attempt

A process that is older than its group has promised nothing. The map showed that age: by the disk ID that the process drew, or, for an added shard, by its process ID.
Forty added shards served after 4.2 s beside a dead founder, and all 39 new clusters with a killed founder had leaders within 4 s, where 29 had stalled.

The election itself was plain Raft. The wrong guess was that the evidence of lost disks could be replaced case by case:

| Evidence that was lost | Replacement | How it failed |
|---|---|---|
| Beside a log, term 0 shows a lost disk | Not on a disk that the map lists, or on which the founder has run. Seeds 68 and 131 of the simulation each added a case | A founder that had never run its replica still counted as lost, so one further fault stopped the group |
| An intact founder knows of the first election | The placement said that an added shard had been activated | A forced recovery of the metadata group can continue from the absent founder's map, in which the shard is pending |
| The same in a new cluster | The disk IDs in the map | A copy from before the first vote has a listed ID. Beside one empty disk, the group elected a second leader of term 1 |

2,500 seeds of the simulation passed. It never set the placement's new flag, and its loss of two nodes waited until every founder had its replicas, so it could not reach these states.

## Repairs that were considered

This is reasoning; none was built.

| Repair | Why not |
|---|---|
| A forced recovery of the metadata group lists every pending shard, and raises its epoch | It fixes neither the new cluster nor the late founder that counts as lost |
| A late founder does not count as lost | After a restart its empty replica looks like a deleted one. Letting it vote is the first option above |
| Added shards serve only once every founder has a log | Safe, but they then wait for the dead founder again, unless the controller first replaces it. That is the most promising next attempt, and needs the simulation's coverage first |
| A majority only for new clusters | They have the second history too |

## Restored groups keep the former rule

No rule can serve both of these cases. In the first, two founders are emptied in mid-restore, and the third supplies the backup. In the second, one founder dies, and the other two go on.
If they may, they can acknowledge writes and then lose their disks, and the third, on its return, sees exactly the first case. It would serve the backup without those writes, and without a sign of the loss.
A record in the cluster map does not help, because the metadata group may be on the same three nodes.

The first case is documented, and its absence was [reported as a regression](bugs/restored-cluster.md). In the second an operator is present, and an empty node with the founder's name completes the group without a forced recovery.
The attempt therefore left restored groups alone. It missed that the same argument applies to every group.

## What remains

`TestKnownIssueNewGroupWaitsForADeadFounder`, `TestKnownIssueAddedShardWaitsForADeadFounder` and `TestKnownIssueRestoredGroupWaitsForADeadFounder`.
