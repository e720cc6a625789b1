# A group that had lost every disk founded itself again

**Found by** an independent model's reproduction on real processes, for a shard and for the metadata group.

**Symptom.** The emptied group was healthy, in the same epoch. Later writes got 204 and were dropped or stored under other turbines; with the metadata group, reads by turbine were empty and retries were stored twice.
A shard whose replicas had moved did the opposite: no command brought it back.

**Cause.** A poll in which everyone is in term 0 counted as the founding. Nothing told a founder's first disk from a later one. `force-recovery` needed an existing replica.

**Fix.** The first map lists a random ID of each founder's disk, and a replica without state on any other disk is lost. A poll in term 0 needs one voter that is not. `force-recovery` creates an empty replica where none is left.
Seeds that were all emptied wait a second for a greeting from the other nodes, and rejoin.

**Rejected.** A flag "founded" in the map, set by the controller: writes are acknowledged up to a second before it is set. Process nonces in place of disk IDs: a power loss during the formation would leave no founder.

**Cost.** Creating a cluster takes a second longer. Nodes that are no seeds send up to 8 hellos a second. If three founders of a group (two, in a restore) lose their disks during the formation, it needs a forced recovery.

**Below format 4** the map has no IDs, and a node that had answered a formation poll counted as a founder. Emptied seeds answer one too. Now only the first version of the map allows a founding (`TestEmptiedSeedOfAnEarlierFormatFoundsNoGroup`).
A map of 0.2.0 that had never changed still did. It now counts only for a process that has answered the poll of an earlier release's coordinator; a marker file keeps that across restarts
(`TestEmptiedSeedFoundsNoGroupOfAnUnchangedFirstMap`). An emptied coordinator that itself runs an earlier release still sends such polls.

**Emptied seeds keep the address of a member that has gone.** That is intended: the greeting proves that the cluster exists, and any other member's greeting replaces the address. The wait now names its remedies.

**Found on the way.** The new simulation showed that a survivor with a new ID deleted itself for its predecessor in the map, if it rebooted before its first entry was known to be committed (seed 3099).

**Tests.** `TestEmptiedShardWaitsForForcedRecoveryTwice` and `TestEmptiedSeedsWaitForForcedRecovery` fail with 0.4.0. `TestLaterWritesSurviveTheLossOfAGroup` passed 5,000 seeds, and fails at seed 1 without the rule.
`TestFoundersOnReplacedDisksWaitForForcedRecovery`, `TestOnlyTheDiskThatCreatedTheClusterMayFoundGroups`, and the Spin variant `FOUND_AGAIN`.

**A regression,** found by an independent model: a slow restore under a coordinator of 0.4.0 saw a later map, and counted its replicas as lost. The first map of the process now decides.
