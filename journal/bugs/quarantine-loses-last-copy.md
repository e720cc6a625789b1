# Making room for a repair deleted the last copy of data

**Found by** a model's review of the fix in [quarantine-blocks-repair.md](quarantine-blocks-repair.md), and reproduced with store tests.

**Symptom.** On a disk that was short of space, downloads of one small file emptied the quarantine, including log ranges and final rollups that no peer had, and those that a forced recovery had given up.

**Cause.** Each attempt of a download deleted twice its size of arbitrary files, whether or not it succeeded.

**Fix.** A file is deleted only if the store holds its log range, in the same epoch, or its days again. The peer's file counts only if the download does not fit otherwise.

**Wrong guess.** The earlier fix took the ranges for unknown without the manifest. The footer can be read without checksums, and then verified with those that it implies.

**A regression of the first version,** found by an independent model's test: a truncated segment has no footer, so it was kept, and blocked its own repair on a disk that was 80% full.
The manifest's entry now identifies it (`TestRepairOnASmallDiskReplacesASegmentWithoutAFooter`). While a repair is blocked, only the log names the quarantine; `status` says to wait.

**Cost.** Up to four small reads per quarantined file and download while space is short. A file that is larger than the free space, and that the peer has in several pieces, blocks the repair until an operator moves it (`TestKnownIssueLargeQuarantinedSegmentBlocksARepair`).

**Tests.** `TestQuarantineKeepsSegmentsThatNoPeerHas`, `TestQuarantineKeepsFinalRollupsThatNoPeerHas`, `TestQuarantineKeepsFilesThatAForcedRecoveryGaveUp`. All three failed before.
