# `verify` and `status` missed a segment that was deleted under a running node

**Found by** an independent model's test of the operator's tools, and reproduced with a store test.

**Cause.** Reads went through the open descriptor. Only the scrub reopened a file, when it reached it at 4 MiB/s per node.

**Fix.** A digest, and the scrub once a minute, compare the directory's listing with the snapshot's files.

**Cost.** One listing of a shard's directory per minute.

**Failed attempt.** A listing at each step of the scrub changed the simulation's schedules, and its seeds then missed two mutants. Their detection depends on few seeds.

**Test.** `TestDeletedSegmentIsNoticedDespiteItsOpenDescriptor` failed before.
