# Writes filled equal disks, and nothing could free them

**Found by** an independent model's test on real processes, with a disk that another file had filled. A model then reproduced it with writes alone, on three nodes with a tmpfs each.

**Symptom.** The disks ended with 0 to 68 KiB free. Reads continued, but `delete` and `retention set` failed, and there was no other file to remove.

**Cause.** Writes were refused only after `ENOSPC`. A removal needs a log entry, a flush and a rewrite before it frees anything.

**Fix.** Each node compares its free space with a [reserve](../../docs/reference/retention.md#full-disks), and reports a shortage in its heartbeat responses. A leader refuses batches, before appending them, while it cannot commit without such a node.
All other commands pass. The rules for votes and commits are unchanged. The reserve follows the node's data, not its volume, so a small node on a large, nearly full volume keeps writing.

**Failed attempt.** The first version refused writes for good in a reproduction that keeps only 6 MiB free. A merge that did not fit delayed its shard's flushes by 1 s at each retry, so frozen memtables accumulated. Merges now have their own retry delay (`TestFailedMergeDelaysNoFlush`).

**Rejected, without a trial.**

- A preallocated file. It would take 1 GiB to cover a rewrite, and a program that keeps writing takes the space as soon as it is released.
- Refusing once any replica is below its reserve. One full disk must not stop writes.
- A follower that drops entries to keep its reserve. Uncommitted batches would then block elections and the deletion itself.

**What remained,** until [every write reserved its space](../disk-space.md). Another program can take the reserve, and a single node that then reboots refuses reads.
A node fills completely while its shards have a majority without it, so in a cluster of more than three nodes two such nodes can still be the majority of another shard. An independent model reproduced that with five nodes and four shards. Only the second or third rejected design would prevent it. A leader of an earlier release keeps no reserve.

**Cost.** Writes end earlier, by at most about 1.25 GiB plus the memtables. Just above that, they can be refused while a merge's output takes the space. One `statfs` per second, and up to 40 within 1 GiB of the reserve.

**Tests.** `TestRemovalsFreeADiskThatWritesHaveFilled`, `TestMajorityAtTheDiskReserveRefusesOnlyBatches`, `TestDiskReserveIsKeptBesideAFailedVoter`.
