# A burst beside a dead node filled a disk so far that no deletion freed it

**Found by** an independent model's test on real processes.

**Symptom.** One node was killed during a burst of 8 MB batches. The survivor with the smallest disk kept 0 bytes free and failed a flush each second, even after that node's return and the deletion of every reading.

**Cause.** The leaders had accepted batches for the dead follower, and sent them all to the other once commits had stopped, whatever its credit. Its log could then not take the deletion.

**Fix.** A follower [drops the batches that it cannot flush](../disk-space.md#a-follower-drops-the-batches-that-it-cannot-flush), and its leader waits until they fit.

**Test.** `TestBurstBesideAFailedFollowerLeavesTheSpaceForFlushes`.
