# The import reported readings that were not stored

**Found by** independent models' tests of `import` on real processes. Each case but the fourth ended with exit status 0.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A file truncated during the upload: 4,000,000 readings reported, 511,804 stored | The summary is from an earlier pass, and an early end passed for the normal one | Every pass checks each 256 KiB of text against the first pass's hash. Parquet is checked by size and modification time | `TestFileThatChangesBetweenPassesIsAnError` |
| A restore during the import | The client followed its URLs to the new cluster | `Config.RequiredClusterID` | `TestClientWithARequiredClusterWritesNothingToItsRestore` |
| A deletion before a resumed `overwrite` without the role `read` | It printed a notice, and succeeded | It fails, and keeps the checkpoint. Writing everything again would undo corrections, so that takes `--restart` | `TestResumedOverwritingWithoutReadAccessReportsNoSuccess` |
| Duplicates below the readings floor: "Wrote 168 readings", none stored | An overwritten reading is never sent, so it was never refused | After a refusal, overwritten readings do not count | `TestOverwrittenRowIsNotReportedAsWrittenIfTheLaterOneIsRefused` |
| Two turbines' `data.csv` merged after a failed attempt | Any checkpoint skipped the check of the measurement | Only a file of which the import has stored a reading skips it. An acknowledgment or the cancellation shows that | `TestFailedAttemptDoesNotSkipTheCheckOfTheMeasurement` |

Comparing the parsed blocks of two passes would have missed a file that is replaced between the detection of its layout and the first of them.
The checkpoint now identifies a file by the size and time that it had when it was opened.

**Cost.** One hash and one copy of the stored bytes per pass. A resumed import with a token that can only write no longer ends with 0.
