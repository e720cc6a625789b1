# One old disk that loses a write

## Problem

A review reproduced six ways in which release 0.2.0 lost acknowledged writes or served a superseded replica, although 856 ordinary faults under load had broken nothing.
The simulation could not have found the first two: it never combined stale witnesses with moves, and a vouch discarded the stale disk copies. Both exclusions had been
written down as limits. With them removed, 3 of 20,000 seeds failed: one elected a leader without a committed entry, and in two a move never ended.

## Decisions

| Case | Options | Chosen |
|---|---|---|
| A voter that joined later has no record of a peer's lineage | The learner polls every member; the leader sends its records in a new message; the membership entry carries them | The entry. A poll would await the dead voter that the learner replaces. The entry also reaches a learner through segments, and 0.2.0 ignores its trailing bytes |
| A vouch on a second machine leaves a valid witness on the first | A file per node; the machine in each replica's hard state | The hard state, written with the end of the recovery. A file would have to wait for all replicas, and be invalidated before the first of them runs |
| Follower reads before any peer has checked the lineage | Trust the first heartbeat; ask | Ask, with the existing poll and a flag that spares the leader's progress. A heartbeat is sent before the leader has seen the lineage. A peer with an empty disk does not count |
| A witness on the data volume | Compare device numbers; require tmpfs or ramfs | The file system type. Two volumes can share one snapshot |
| Two disks behind their witnesses | | The evidence is durable, travels in reports, and counts like an empty disk. So does a damaged log, and a peer's higher lineage record |
| Two halves of one cluster meet | Detect it in each log; detect it in the map | Both. The logs cannot say which side is stale, and they meet too late: by then a stale follower has acknowledged entries that it does not hold |

The new fields of the hard state are encoded as pairs in the list of lineages, under a node ID that does not exist. A new record kind could be written only after the
format version is raised, and a rolling upgrade is just when disks get moved and restored.

### Which side of a split is stale

Map versions do not tell: the stale side can count faster. Each controller therefore appends a timeline with a random ID, as PostgreSQL does at a promotion. The stale side
resumed from a version that the present side had passed, so the side that left the shared timeline earlier loses. A tie is common, because disks are usually copied while the
cluster is stopped; it goes to the side whose metadata group has moved, which a split requires, and only then to the clock. A forced recovery of the metadata group
jumps to a higher range of versions and is no fork. Otherwise a node that had merely cached a lost version would be stopped.

Each handshake and call names the sender's timeline. Nodes compare maps before they admit a peer on an unknown one, or one that their own map lacks or lists as dead. The last two conditions
alone were the first version, and missed a node that both sides know as alive. Comparing with every peer would cost a round trip for each of a million pairs. A stale node keeps its process for `status`, and stops its replicas.

## What failed

- **A vouch without any report.** The vouched lineage was then recorded nowhere, a later rebuild could draw a lower one, and the stale disk outranked the current one. Spin
  finds it in 7,237 states. A vouch now only shortens the poll to a majority, so it also keeps the rule that the replica catches up with what that majority reported.
- **The first admission check only waited for the map to list an unknown peer.** A node with an old map, whose known peers were all down, then never learned of the new voter.
  The process test of the first case hung. The handshake now names the caller's address, and the check fetches its map.
- **Every refused lineage counted as a lost disk.** In 2 of 260,000 seeds a late poll of an interrupted rebuild condemned the finished one, and with one real loss the group waited for an operator.
  A running, confirmed replica now only recovers again.
- **A replica reported its recovery before that was durable.** A crash in between, followed by the loss of another disk, looked like two lost disks. The status now waits for the sync.
- **A stale disk with a valid witness held the predecessor of the node's replica,** and never gave way, because only recovering replicas read the cluster map. Now any replica does so when
  peers address another one on its node.
- **A stale disk offered an unused replica ID that another copy had already used and dropped**. Only the process that created a replica offers it again.
- **Four new scripts passed without their rules,** which the mutants showed. Two required that no leader is elected while the old one simply stayed, and two were saved by another rule.
  Counting proven losses also hid the removal of the placement read, so the former voters now reboot too.

## Result

60,000 seeds pass, now with further disk losses and forced recoveries after a stale witness. In 7 of them a copy's abandoned poll made an intact disk count as lost beside a really lost one,
and the group waited for an operator. The simulation accepts that wait in this case only. Telling a used lineage from an abandoned one would need another durable flag per peer.

## Cost

Two damaged or provably old disks of one shard used to recover by themselves, sometimes without the last writes. They now wait for `node force-recovery`, and so does a single node.
A container whose host name changes at each start cannot be vouched for without `--host`.
