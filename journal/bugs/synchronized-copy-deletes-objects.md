# A synchronized copy or a snapshot of 0.6.0 deleted its original's objects

**Found by** an independent model's test of tiering on real processes. A 0.6.0 cluster is copied in two passes, with an upload between them. The copy keeps the `--host` values, is upgraded, and deletes a series while the original is stopped.

**Cause.** A list of 0.6.0 names no disks, so it counts as ours if one of our disks is [older than its newest upload](disk-identity-in-upgrades-and-restarts.md). That age was the creation time of `replicas/`, which the first pass sets, and which a snapshot inherits.

**Fix.** A disk's age starts at the first start of this release, unless it proves more. The file `disk-age` binds the result to the disk ID, so no later copy inherits it. The proof has two parts:

- The node's witness is there, and its `--host` is unchanged. So the node has run on this machine since its boot, which a snapshot or a copy elsewhere has not.
- The age starts at the last copy of any file. A file that was modified before its creation was copied then, and the pass that brings an upload's stub follows that upload. A copy that preserves no times replaces `lock` in each pass. This part covers a copy on the same machine, or one that first runs 0.6.0.

| Rejected | Why |
|---|---|
| The machine in the replicas' hard state | Clones and containers have equal machine IDs. The witness depends on the boot ID |
| The creation time of the newest stub | The original also creates it after the upload, so only a guessed delay could tell them apart |
| Keeping every list of 0.6.0 | Each upgraded cluster would keep its deleted readings |

**Cost.** If all members of a shard reboot for the upgrade, its last 0.6.0 list stays until an operator removes it, and the leader logs that. The first start reads the times of all files once.

**Still open.** A snapshot that first runs 0.6.0 has its own witness and its original's file times, and 0.6.0 deletes those objects by itself too. So has one that uses its original's witness on the same machine. Neither differs from a restart in anything that 0.6.0 has recorded.

**Test.** `TestOnlyADiskThatHasStayedOnItsMachineIsOlderThanAnUpload`. On real processes, a copy of a 0.6.0 node in two passes deleted both of the original's files before the fix and neither after it. The upgraded original still deletes both.
