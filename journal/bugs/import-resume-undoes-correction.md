# A resumed import undid a correction

**Found by** an independent model's test of the operator's tools on real processes, after another had suspected it from the code.

**Symptom.** An import completed, its repetition was interrupted, and a reading was corrected. The same command then resumed and stored the old value, with exit status 0. An obsolete checkpoint did the same, however long after its files had been imported one by one.

**Cause.** Corrections were looked for only at the start. Batch IDs protect only the batches that the interrupted run had sent.

**Fix.** A resumed import compares the rows that have a completion receipt again. Without a new correction it continues as before.
Otherwise all unacknowledged batches get new IDs, and the import stops if any other row differs from the cluster.

**Rejected.** Recomputing the list alone has two faults. The interrupted run may have left the first of two duplicate rows, which would pass for a correction; so a value that any row of the command has is none.
And only the changed batch would get a new ID, so it could overwrite a later batch that had been applied.

**Cost.** Resuming a repetition reads the stored readings again. A resumed `--restart` still overwrites, as requested.

**Test.** `TestResumedRepetitionKeepsALaterCorrection`, `TestObsoleteCheckpointKeepsALaterCorrection` and `TestResumedImportStopsIfItCannotKeepEveryCorrection`.

**Still open,** since no record shows which value is the later one: `TestKnownIssueEditedFileUndoesACorrection` and `TestKnownIssueImportFromAnotherMachineUndoesACorrection`.
A receipt for each row would grow with the data, and still not show whether an edited file is meant to replace a correction. Batch IDs from the content would reach other machines, but block an import after a deletion. Stopping at every different value would stop every corrected file.

## An overwritten value: the import's own, or a correction?

**Found by** independent models' reviews, and a test on real processes.

**Symptoms.** A repetition that was interrupted between two duplicates of a reading left the first one's value.
If a file had grown by the next run, or a 413 had divided the batch between the two rows, that run skipped the reading as corrected and exited with 0. In the other direction, a resumed import undid a real correction to the first value.

**Failed attempts.** Both were guesses. Taking any row's value for the import's own undid corrections. Taking only the last value of each batch missed divided batches, and still undid corrections across batches. Neither helped a run without the checkpoint.
Stopping in every such case would be safe, but leaves only `--restart`, which overwrites all corrections.

**Cause.** The repetition wrote a value that it was going to overwrite, over the final one.

**Fix.** It omits each value that a later, completed row overwrites (`overwriteFilter`), so a stored difference is a correction. The checkpoint holds the completed lines, which keeps the batches of a resumed import the same.
Where a value is not omitted, and no acknowledged batch has overwritten it, finding it in the cluster stops the import (`checkOwnValues`). A first import is unchanged.

**Cost.** A repetition parses its files once more, again if readings are out of time order, and again if it finds corrections. The search for duplicates takes its memory twice.

**Tests.** `TestRepetitionResumesWithinADividedBatch`, `TestInterruptedRepetitionLeavesNoOverwrittenValue`, `TestResumedRepetitionKeepsACorrectionToAnOverwrittenValue`, `TestResumedRepetitionKeepsACorrectionToTheValueOfADuplicate`,
`TestResumedRepetitionCountsNoOwnWriteAsACorrection`, `TestResumedImportStopsAtAValueThatMayBeItsOwn` and `TestFirstImportResumesBetweenOverlappingFiles`.
The known issue's test never wrote its correction: that file started with the bytes of an imported one, and so counted as its repetition.

An independent model's review found that three tests had become weaker:

- That original input is now `TestExtendedCopyOfAnOverwrittenFileReportsItsSkippedRow`. Its content equals that of the first file with an appended row, which must not undo the second file. The import reports the skipped reading; `--restart` stores it, and a resumed import keeps it.
- `TestResumedRepetitionCountsNoOwnWriteAsACorrection` had simulated the repetition's own writes with a separate `--restart` of the first file, and expected them to be overwritten. The test now checks that a repetition that is interrupted at the second file leaves none.
  The separate import is a real later write, so the test expects a stop at the limit of corrections, with the values unchanged.
  A further check, that an interrupted first import has stored all of the first file, was wrong and failed in 1 of 20 runs: a refusal cancels earlier batches that are still in flight.
- `TestResumedImportStopsIfItCannotKeepEveryCorrection` has its original input again. The case with a stored batch is `TestResumedImportStopsAtACorrectionOfAStoredBatch`, which checks each turbine's value.

## Open: a resumed import stops at its own row

**Found by** an independent model's test on real processes. An import is interrupted between two new rows of one series and time, and an unrelated reading of a completed import is corrected. Each resumption then exits with 1. No reading is changed.

**Cause.** After a new correction, `refreshCorrections` compares all rows. The first duplicate's value may be the import's own, or a correction of the second.

No fix was tried, since both guesses above have failed. `TestKnownIssueResumedImportStopsAtItsOwnRow`.

The receipts, and the known issues named here, are gone: see [import-conflicts.md](../import-conflicts.md).
