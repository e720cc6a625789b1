# The quarantine left no room for the repair

**Found by** an independent model's reproduction on real processes: one flipped bit in a manifest, on a disk that was 60% full.

**Cause.** The start moved every segment to `quarantine/`, which nothing deleted, and downloaded them again.

**Fix.** If the quarantine would take more than stays free, a download first deletes about twice its own size of it. Without a peer that describes a file, or with enough space, nothing is deleted.

**Rejected.** Deleting exactly the files that a download covers: without the manifest their ranges are unknown, and the pages' checksums depend on them.

**Test.** `TestQuarantineYieldsItsSpaceOnlyToARepairThatNeedsIt`. This fix could [delete the last copy of data](quarantine-loses-last-copy.md), and was replaced.
