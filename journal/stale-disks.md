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

### Forks of any age

Release 0.3.0 kept the last 256 timelines. A test with 600 elections showed two faults. With them on either side, the fork went unnoticed, and the node with the lower version installed the other
side's map. With 600 on both sides, the lists shared no timeline, and **the present side stopped**. A forced recovery of the metadata group also hid every earlier fork, because maps of different epochs were never compared.

| Option | Result |
|---|---|
| A larger limit | Moves the fault |
| A hash chain, or another summary of constant size | Impossible. An ancestor's next timeline and a sibling of it are drawn in the same way, so the newer map needs at least one bit for each timeline to tell them apart |
| Stop a node whose map is too old to compare | Two nodes that were merely down would cost a shard its majority |
| No new timeline when a process continues its own | A removed voter that never restarted would continue the shared one, and the present side would look stale |
| Older timelines in the metadata group's store | The comparison would need that group, on both sides |
| **All timelines in the map** | Chosen. After 10,000 elections the map has 124 KB and takes 11 ms to encode |

A hello still carries 256. The receiver completes the list from its own, and asks for the whole one only if it lacks the oldest of those. Across epochs, maps are compared at the version from which the forced recovery continued.
A controller of the old epoch that began after that version is no fork. Stopping it was written into the test and taken out: after a forced recovery on the minority side of a partition, it would stop the
majority, whose nodes may hold the only replicas of other shards.

### An abandoned move and one lost disk

Both meanings of "move" gave a false lost majority, each shown by a test that fails on 0.3.0.

- **A node's move to another machine.** A is down. B is started on a second machine, where it polls C and waits for A. The operator gives up and starts B on the first one. C has recorded the copy's lineage, so the current disk counts as superseded. A returns empty, and the shard waits for an operator.
- **A replica's move.** The target is gone, one voter is empty, and the other two are between leaders. `force-recovery` counted the learner, saw two healthy members of four, and would have given up a voter. It now counts the voters of the newest log.

| Option for the first | Result |
|---|---|
| A flag per peer, set once the copy has recovered | C may be cut off before it hears of that, and a real second loss then shows nowhere |
| The same flag, confirmed by all peers before the copy votes | Safe, but it changes the meaning of a lineage for older releases, and adds a round to every reboot |
| **A pre-poll, as Raft's pre-vote** | Chosen. The copy leaves no trace until every member has answered. It only delays a start, so the models cover it, and a reboot on the same machine skips it |

The first draft gave provisional reports during the pre-poll. A token's owner takes such a report from a recovering holder as proof that the token is discarded, while the holder's original disk still has it. So a pre-polling replica answers only pre-polls.
What remains is a copy that is stopped between its pre-poll and the end of its poll. No peer can tell that from a copy that recovered.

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
