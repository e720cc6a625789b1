# A forced recovery gave up more than it listed

**Found by** independent models' reproductions on real processes.

**Symptoms.** It kept a damaged replica and deleted the intact one, unlisted. `--confirm` planned again, and gave up the node that the listing had promised to keep. `SENSORLOG_CONFIRM` turned a listing into a recovery, and likewise a vouch.

**Causes.** The plan compared only log ends and named only lost replicas. Nothing tied the confirmation to the listing. Every flag has a variable by default.

**Fix.** Where there is a choice, the replicas check all their files, since the scrub may be hours from the damage. A damaged replica with the newest log is first repaired from its polling peers; failing that, an intact voter survives. Every replica that will be deleted is listed. Nodes report their latest listing, and `--confirm` refuses to give up a node that it lacks.
The survivor checks that it is still the listed replica. `--confirm` has no variable.

**Review of the code that deletes replicas.**

| Where | Result |
|---|---|
| The controller, for replicas outside the map | It now keeps them while the only voter is damaged. |
| A recovering replica, for its successor | It could delete the survivor of a forced recovery: group-founded-twice.md |
| At start: dropped, unused, or the second of one shard | Unchanged. The last needs a WAL that has lost a drop record, and both then count as lost |
| A failed creation | Unchanged. It deletes only the new, empty directory |

**Cost.** A listing can take 9 s longer, and may repair a file. With two copies left, the recovery waits until the kept one has been read once.

**Tests.** `TestForcedRecoveryPrefersAnIntactReplicaAndListsEveryOther`, `TestDamagedSurvivorIsRepairedFromARecoveringPeer`, `TestConfirmationGivesUpOnlyTheNodesOfThePreview`, `TestConfirmationNeverComesFromTheEnvironment`.

**A second model's attempt to break the fix** found two more cases. The listing lived only on the node that served it, which could be the one that then went missing; every reachable node now stores it, by shard.
And a survivor on a failed disk could never sync its new epoch; it is now passed over like a damaged one.
It also showed that only segments were repaired from polling peers, so a damaged final rollup file cost the newer log. Both kinds now are.

**Further attempts** found three more.

| Case | Fix | What remains |
|---|---|---|
| A recovery that timed out on a failed disk took effect once the disk worked, and replaced a majority that had returned | The survivor first syncs a probe, and refuses if that fails (`TestDiskProbeEndsOnlyAfterASync`) | A disk that fails between the probe and the next sync. The error then says to keep the given-up nodes stopped |
| Passing over full disks made the damaged replica the fallback, a regression of that fix | An intact replica on a full disk comes before a damaged one | A damaged sole voter forgets its damage at a restart, and the other replicas are then deleted |
| A node that started after the listing did not know it | A starting node fetches it from its peers | No node that has the listing is reachable, then or at the confirmation |

**The three remainders** were each reproduced by a test first.

| Case | Fix | Test |
|---|---|---|
| The restarted sole voter: the controller deleted the intact replica before the scrub came by | The controller has the voter check all its files first. A durable damage mark would miss damage that nobody has read yet | `TestRestartedSoleVoterChecksItsFilesBeforeOtherReplicasAreDeleted` |
| The disk fails after the probe | The recovery is silent and revocable until it commits. A timeout or a restart reverts it | `TestForcedRecoveryOnAFailingDiskNeverTakesEffectLater`, `TestCanceledForcedRecoveryCanBeRepeated` |
| A forgotten or empty listing, and a newer log on a listed node | Nodes and the command store the whole listing on disk, without expiry. The check covers the kept log, damage and every deletion | `TestListingLimitsTheConfirmationOnANodeThatMissedIt`, `TestConfirmationGivesUpOnlyTheNodesOfThePreview` |

**Failed and rejected.** The first revocation applied the entries before their commit was durable; the group-loss simulation found the divergence at seed 21. Further probes only move the window.
Refusing every confirmation without a listing is complete, and was built, but breaks scripts for 0.4.0.

**Cost.** A canceled survivor counts as lost. A recovery takes up to a second longer, to see that no leader has appeared. A sole voter that runs 0.4.0 cannot check its files, so the other replicas stay until it is upgraded.

**What remains.** If the survivor's answer is lost, the outcome is unknown, as for any call.

**Two more,** from a model's review, each reproduced by a test first.

| Case | Fix | Test |
|---|---|---|
| A confirmation from another machine reached only a node that had been down at the listing, and gave up the listed survivor | Without a listing, some reachable process must have heard from one of each shard's unreachable nodes. It was then running when the majority was lost, and would have received any listing | `TestListingLimitsTheConfirmationOnANodeThatMissedIt` |
| The listing's file check counted for 600 s, for the confirmation and for the deletion of the other copies. Damage in between went unseen | A check under 2 s is never reused, and none counts in a later epoch | `TestDamagedSurvivorIsRepairedFromARecoveringPeer`, `TestOnlyASlowFileCheckOfThePresentEpochIsReused` |

**Cost.** A bare `--confirm` on a survivor that has restarted beside dead peers asks for a listing. The survivor reads its files once more before the other copies are deleted.

**Left open, until [a plan became required](../admin-changes.md).** A node that was paused or cut off during the listing sees exactly what it sees when its peers die and nobody lists, where a bare `--confirm` must work (`TestKnownIssueConfirmationMissesTheListingOfACutOffNode`).
The request, the node's disk and every message that it has received are equal in the two runs, so any rule gives both the same answer. Refusing after a detected pause would refuse the run without a listing too, and misses a partition.
Repeating a slow check for the confirmation was rejected: the first `--confirm` of every large shard would fail. Damage in that window is found before the other copies are deleted, and they are kept.
