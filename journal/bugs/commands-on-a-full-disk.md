# `delete`, `verify` and `backup` on a single node with a full disk

**Found by** an independent model's test on real processes.

**Symptom.** `delete` failed after 10 s and asked for simpler selectors. `verify` was still running after 100 s, and `backup` after 200 s. All three worked once space was freed.

**Cause.** Each needs a write: a log entry or a flush. The deletion waited for earlier entries, and its timeout had one message for every cause. A leader without a successor keeps its shard, so `verify` waited for its timeout of 48 hours, and `backup` for five timeouts of a minute.

**Fix.** A flush or a digest that has waited 3 s fails if the disk reports `ENOSPC`. A slow disk does not end the wait. All three errors name the remedy: remove other files, or enlarge the disk.

**Test.** `TestCommandsOnAFullDiskNameTheRemedy`.

**Cost.** A backup waits about 20 s for space instead of 5 minutes.

**What remains.** Deletions and retention cannot free a disk that is completely full and has no [ballast](../disk-space.md). Writes now [leave a reserve](writes-fill-disks-completely.md) for them.
