# A group's first election

## Problem

A group [waited for good](bugs/new-cluster-ready-before-its-controller.md) if one founder died before its first election. Two rules caused that, and each had a purpose:

| Rule | Purpose |
|---|---|
| A founder starts as recovering, and polls every peer | Its disk may be an empty or old copy of one that has voted |
| The first election needs every vote | A founder in term 0 then proves that there was none, so the group forms even if both others have lost their disks |

## Options

| Option | Result of reasoning |
|---|---|
| A majority of any replicas in term 0 | Unsafe with one old disk. A and B commit, A returns on a copy from before that, and founds a second history with C |
| The controller forces the recovery of a pending shard | It leaves one copy for a while, and helps neither the metadata group nor a new cluster |
| The controller excuses a dead founder in the map | The same for the metadata group, and it needs a second state for the time after the election |
| **A process that is older than the group starts its replica as trusted, and a majority elects** | Chosen. It is plain Raft, which the Spin searches with `FOUNDING=0` cover, and it replaces the special case that skipped the placement |

Such a process has promised nothing. The map shows that it is older: by the disk ID that it drew, or, for an added shard, by its process ID in the controller's observation before the addition.
Another process that has run as its node meanwhile has polled every peer, which therefore distrust its lineage 0. After a restart it has a witness, like any replica, or it recovers.

A founder still waits 3 s for all votes. Safety does not need that; it keeps a normal start as it was, with the preferred leader and no lagging replica.

## What no longer counts as evidence

| Before | Now |
|---|---|
| One founder in term 0 on its first disk proves that there was no election | It proves nothing, so two lost disks always wait for a forced recovery. Before the first election that loses nothing |
| Beside a log, term 0 shows a lost disk | Not on a disk that the map lists, or on which the founder has already run. The first build exempted only reporters that were not recovering. In seed 68 of the simulation such a founder rebooted, another lost its disk, and the group waited. The second missed a founder whose first poll had not ended (seed 131) |
| An empty replica of a shard that its own map lists as pending has lost nothing | The map may come from a founder that missed the activation. The poll reads the placement anyway, which now says that the shard has had a leader |

A copy of a disk from between a replica's creation and its first vote is now an old disk without evidence. Releases before format 7 rely on the former rules, so the majority needs that version.

## Restored groups keep the former rule

No rule can serve both of these cases. In the first, two founders are emptied in mid-restore, and the third supplies the backup. In the second, one founder dies, and the other two go on.
If they may, they can acknowledge writes and then lose their disks, and the third, on its return, sees exactly the first case. It would serve the backup without those writes, and without a sign of the loss.
A record in the cluster map does not help, because the metadata group may be on the same three nodes.

The first case is documented, and its absence was [reported as a regression](bugs/restored-cluster.md). In the second an operator is present, and an empty node with the founder's name completes the group without a forced recovery.
Shards that are added to a restored cluster start with a majority.

## What remains

- Beside a dead founder, another that restarted between the creation and its replica's first sync awaits it, as after a reboot.
- A founder that has never run its replica counts as a lost disk once the controller has removed its disk ID, or its added shard has a log.
- The Spin model's `FOUNDING=1` has the rules of restored groups. The new rules for lost disks are covered by scripted tests and 2,500 seeds of the simulation.

## Cost

Nothing on the path of a write or a query. Nine processes with 60 shards on four cores were ready after 1.74, 1.93 and 1.92 s, against 2.03, 2.03 and 1.91 s before, run alternately.
Forty added shards served after 4.2 s beside a dead founder, and after 1.2 s without one.
