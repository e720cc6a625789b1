# Making room for a repair deleted the last copy of data

**Found by** a model's review of the fix in [quarantine-blocks-repair.md](quarantine-blocks-repair.md), and reproduced with store tests.

**Symptom.** On a disk that was short of space, downloads of one small file emptied the quarantine, including log ranges and final rollups that no peer had, and those that a forced recovery had given up.

**Cause.** Each attempt of a download deleted twice its size of arbitrary files, whether or not it succeeded.

**Fix.** A file is deleted only if the store holds its log range, in the same epoch, or its days again. The peer's file counts only if the download does not fit otherwise.

**Wrong guess.** The earlier fix took the ranges for unknown without the manifest. The footer can be read without checksums, and then verified with those that it implies.

**A regression of the first version,** found by an independent model's test: a truncated segment has no footer, so it was kept, and blocked its own repair on a disk that was 80% full.
The manifest's entry now identifies it (`TestRepairOnASmallDiskReplacesASegmentWithoutAFooter`).

**`status` said to wait** for a blocked repair, because the failed download frees its space, so the disk never counted as full. A replica now reports a download that failed for lack of space,
and `status` names the quarantine (`TestStatusShowsADownloadWithoutSpace`, `TestDownloadWithoutSpaceNamesItsRemedy`). On real processes, moving it let the repair finish without a restart.

**A regression of the second,** found by a model's review: file numbers began again at 1 when a store was opened with all of its files in quarantine. If a new segment was then lost, its entry also
identified the old file of that name and size without a footer, which was deleted although a forced recovery had given it up. Numbers in quarantine are no longer reused
(`TestQuarantineKeepsAnEarlierSegmentWithTheSizeOfALostOne`, which failed before). For a name that an earlier release has reused, only the size or the log range tells the files apart.

**Cost.** Up to four small reads per quarantined file and download while space is short. A file that is larger than the free space, and that the peer has in several pieces, blocks the repair until an operator moves it.

**Tests.** `TestQuarantineKeepsSegmentsThatNoPeerHas`, `TestQuarantineKeepsFinalRollupsThatNoPeerHas`, `TestQuarantineKeepsFilesThatAForcedRecoveryGaveUp`. All three failed before.

**Later.** The repair now asks the peer for its following segments too, and deletes such a file once they cover it (`TestRepairOnASmallDiskReplacesASegmentThatSeveralOfAPeerCover`).
