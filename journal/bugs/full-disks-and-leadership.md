# Full disks lost leaders, or kept the wrong ones

**Found by** an independent model's reproductions on real processes, with full volumes and with a limit on file sizes.

**Symptoms.** When all disks filled together, shards lost their leaders and reads got 503. After several such episodes, writes stayed refused for minutes although only one disk was still full.

**Causes.** A leader with a full disk handed over to idle followers, which had not yet noticed that theirs were full too. The successor's term deposed the leader, and no vote could be saved.
And each episode counted as slow commits, which doubles the time for which a node declines leadership. A full leader respected that, and stayed.

**Fix.** Before any handover but that of a shutdown, the leader appends an empty entry. Only followers that have persisted it within the last 2 s count, and enough of them for an election must have.
A follower now says whether it declines because of its disk or only because it is slow, and a leader that cannot write ignores the latter. Earlier releases read both as before. A failed WAL no longer counts as slowness.
The rules for votes and commits are unchanged.

**What remains.** A disk that fills in the few milliseconds between the entry and the vote still costs the shard its leader until space is freed.

**Cost.** The handover of an idle shard from a failed disk takes 300 ms longer, because the leader waits for its own copy of the entry.

**Tests.** `TestLeaderStaysWhileIdleFollowersHaveFullDisks`, `TestLeaderWithFullDiskHandsOverToSlowFollowers`, `TestFullDiskIsNotTakenForASlowNode`.

**A single node that restarted on a full disk** refused leader reads, because its election needs a synced term. A model's review had listed it; a process test reproduced it.
A group's only member now leads for reads without an election (`TestSingleNodeRestartedOnAFullDiskServesLeaderReads`, `TestOnlyASoleMemberLeadsReadOnly`).
Leading a new, unsynced term was rejected: the next process would use that term again, and resent proposals rely on one log per term. The first attempt still appended the entry that follows a replayed membership; the unit test showed it.

After a reboot it needs its [ballast](../disk-space.md) for that (`TestSingleNodeRebootedOnAFullDiskServesReads`). Its replicas must then show that their disk is not an old one, through a controller, which cannot start without a write.
An independent model's test confirmed that, also for follower reads. No fix was tried: it would have to relax the placement read and the check for tokens, both of which guard against old disks.

**A short relapse.** The reproduction of the repeated episodes sometimes gets 204 and then 503, and reports a failure, also with 3d44c85. The full leader's log file presumably still has room for a few writes.
In eight runs that kept writing for 40 s, the last 503 came within 10.5 s, which is the time for which the freed nodes decline leadership after their own disk failure.
