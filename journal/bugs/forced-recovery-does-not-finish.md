# Two forced recoveries that left a shard stuck

**Found by** an independent model's tests on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| During an upgrade, a shard recovered from a 0.4.0 node stayed at one replica | The other replicas stay until the survivor has checked its files, which 0.4.0 cannot do, and no move starts while they exist | Empty ones are deleted without a check. Those with data no longer delay the move, and go once there is a second voter | `TestSoleVoterOfAnEarlierReleaseAwaitsOnlyEmptyOrphans` |
| The survivor lost its disk beside an empty learner, and no listing named the shard | The recreated replica took the founders for its membership, so its poll never found a lost majority | A group without any log, whose voters have all lost data, is listed | `TestEmptiedSoleVoterBesideAnEmptyLearnerIsListed` |

**The second fix caused a loss,** which the same tester found. If the first recovery's other replica had not been deleted yet, the new listing kept the empty survivor and deleted that complete copy; before, the shard had only hung.
A former replica with a newer log now survives in place of an empty member or a move's target (`TestFormerReplicaWithDataSurvivesAnEmptiedSoleVoter`).
The tester's script still lost readings in 4 of 14 runs that counted the replicas. In those, exactly the shards whose other copy the first recovery had already deleted restarted empty: a shard has one copy until it has regrown.

**A survivor that returned on an old disk, or with a damaged WAL,** hung in the same way, as another independent model found: both fixes covered only an empty log.
A group whose members all lack an entry of its epoch is now listed too, and the newest log survives (`TestSoleVoterWithALogOfAnEarlierEpochIsListed`).

**That fix gave up an intact voter for a damaged former replica,** as an independent model's review found. The choice ignored the voter's condition, and only members checked their files, so the listing did not show the damage.
On real processes it kept the damaged replica of all 8 shards without a word. A newer former replica that was passed over was not listed as discarded either.
Former replicas of a data shard now check their files too. A working replica outranks one that cannot write, and that a damaged one; a newer log that loses is listed (`TestDamagedFormerReplicaDisplacesNoIntactOne`).
The cost is the file check, up to 9 s a listing, wherever a former replica has data.

**A survivor on an old disk beside its new second voter** was in no listing, if nothing marked its disk as old.
A group is now listed if every majority of its newest log's voters has one without an entry of the map's epoch (`TestOldDiskBesideASecondVoterIsListed`).
The first idea, to count that voter as lost, was dropped: the command would have told the operator to empty a disk that may hold other shards' only copies.
Twelve runs of 12 shards on real processes did not reach this state again, so only the planner's test covers it.

**A lead that was no bug.** A reboot while the metadata group regrows needs a vouch if the given-up nodes are still down. In 9 such runs `status` named `node vouch NAME` or `--all`, and that command restored every group.

**What remains.** If every other node holds a former replica with data, the first shard has no target until its survivor is upgraded. Deleting those unchecked could delete the only intact copy.
The same tester once saw the metadata group stuck after the loss of its survivor; that schedule was not repeated.
