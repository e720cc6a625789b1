# Emptied seeds created a new cluster beside the one with the data

**Found by** a model's review, and shown on real processes by an independent model.

**Symptom.** The only seed lost its disk, and restarted while the other members were paused for 4 s. It created a cluster, answered a read with 200 and no series, and acknowledged writes.

**Cause.** Only the data directory recorded that there was a cluster, and the other members had one second to call.

**Fix.** Each node also records the members that are not seeds beside its witness. An emptied seed with that record lets no cluster be created until each of them has answered, and joins the one that is still a member.
The wait has no timeout. Its message names the file to delete if a new cluster is intended. A restore ignores the record.

**Rejected.** Creating a cluster only on request, by a flag: every existing first start would hang, and a flag in a service file is still there after the disk is lost.
A longer delay only moves the limit. Stopping a new cluster when a member of the old one calls would let one forgotten node stop a cluster that was created on purpose.

**What remains.** If every seed has lost its disk **and** was rebooted or replaced, while no other member runs, disks, memory and messages equal those of a first start. Runbook 1 therefore adds a member with data to the seeds, which makes creation impossible.

**Cost.** One small write to tmpfs when the members change. After emptying a cluster's disks on purpose, a smaller cluster on the same directories waits until the file is deleted.

**Test.** `TestEmptiedSeedsAwaitTheOtherMembers`.
