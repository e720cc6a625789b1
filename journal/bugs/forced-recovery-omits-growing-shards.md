# A forced recovery left growing shards without a leader

**Found by** an independent model's fault tests on real processes, in about half of the trials. Release 0.6.0 has it too.

**How it shows.** Shards have the voters n1, a founder, and n2, which has replaced one. n2 crashes while n3 is added, and n1 and n3 start on empty directories.
A forced recovery exits with 0, but up to 8 of 24 shards are not listed and stay without a leader. `status` says to start n2 and n3, which run. A second forced recovery repairs them.

**Wrong guess.** The first reading was that the listing is wrong, because n2's log has a learner that the map lacks. In the trial that was examined, n1 awaited no replica at the listing, so no log had that learner.
The move was only in the last entry of the metadata log, and entered the map with the recovery. Those shards had lost nothing, and were rightly left out.

**Causes.**

1. A deadlock. n1 awaits the target of the move, which n3 recreates in its pre-poll. n3 hears only from n1, whose empty disk has the founding membership. So n3 awaits n2's founding replica, which no longer exists, and defers its answer to n1 forever.
2. If n2's log does have the learner and the map lacks it, n3 does not recreate it, so no poll finds the lost majority. The plan counted one lost voter of two, and left the shard to wait for the metadata group. Only a test of the plan has shown this case.

**Fix.**

| Rule | Why it is safe |
|---|---|
| The answer to a pre-poll carries the newest committed membership of the reporter's own poll, if that is newer than its log's | The receiver polls those members, as if one of them had named them. The answers are discarded when the pre-poll ends, so the poll decides as before. Earlier releases read the field in the same way |
| The plan counts a replica that a member awaits, that the map lacks, and that its node no longer has. It names that node as given up | It lists a further shard only if the lost replicas are a majority with that learner. The poll never ends in that case |

The relayed membership takes the second field of the report. In the first, it would change which voters the evidence flags denote, and could mark an intact disk as lost.
Listing every shard with an emptied target would have hidden the deadlock, and forced the recovery of shards that can resume.

**Result.** Before, 3 of 4 trials exited with 0 and left shards without a leader. After, 0 of 39 did; 14 of those needed a forced recovery.

**Cost.** One comparison in the answer to a poll.

**Limits.** In 3 of the 39 trials `--confirm` exited with 1, because the recovery of the metadata group had changed the map entries of listed shards. The error says to repeat the command, and a second listing and confirmation recovered them.
A shard is still listed if the map has the lost target of its move and one of two voters is empty, although no log may have that learner. The kept voter then has every committed entry.

**Tests.** `TestEmptiedFounderRecoversBesideTheEmptiedTargetOfAMove`, `TestEmptiedFounderBesideAnEmptiedLearnerReportsALostMajority`, `TestForcedRecoveryCountsALostLearnerThatTheMapLacks`.
