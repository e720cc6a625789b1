# The override of the disk limit let a burst fill a disk

**Found by** an independent model's test on real processes. It was a regression of [the first fix for a dropped batch](dropped-batch-blocked-deletions.md), and in no release.

**Symptom.** After a burst of batches of up to 8 MB, without any fault, one node kept 0 bytes free and failed a flush each second, even after the deletion of every reading. That test failed 6 of 66 trials, and 0 of 53 before the override.

**Cause.** Both followers had dropped a batch that they could not flush, and the leader then made them store it.

**Fix.** No follower stores such a batch. After an election timeout without a commit, the leader sends `MessageTimeoutNow` to a follower that has dropped it, if that one can win without the leader's vote.
The new leader truncates the batch, and checks the resent one like any other. The election is an ordinary one, so a committed entry cannot be lost.

| Other option | Why not |
|---|---|
| Only remove the override | A burst alone then blocked deletions in [5 of 16 runs](dropped-batch-blocked-deletions.md) with one shard |
| Override only while a deletion waits | The flush still would not fit, and a deletion is proposed only once earlier writes are applied |
| The leader steps down | By reading: it campaigns as soon as it sees a pre-vote with a shorter log, and can win again with the batch |

**Test.** `TestBatchThatBothFollowersDropBlocksNoDeletion` also requires the refusal of the batch.

**Result.** Failed trials on three processes with ext4 loop disks, four to seven clusters at a time on four cores. In parentheses are the trials with such an election.

| Disks, MiB | Shards | With the override | With the election |
|---|---|---|---|
| 64, 96, 64 | 12 | 3 of 76 | 0 of 164 (19) |
| The same, with a power loss of the large node | 12 | Not run | 0 of 21 (6) |
| 40, 64, 40 | 1 | Not run | 0 of 42 (13) |

Twelve further trials with a power loss or stalls compared all readings with a model, and passed. Eleven of them logged a transient lack of space, whose cause was not examined.

**Cost.** One comparison per follower and heartbeat, which was not timed, and an election for each such batch. Its writer gets an unknown outcome, although the batch is not stored.

**What remains.** Without a working majority beside the leader, as with two voters or a dead follower, the batch waits for space, and so does a deletion. So it does in [three cases with all nodes running](dropped-batch-without-an-election.md). Groups of more than three voters were not tested.
