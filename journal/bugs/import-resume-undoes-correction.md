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

**Two faults of this fix,** found by another independent model. The values that the interrupted run had left counted toward the limit of a million corrections, so such an import could never resume; they are now removed first (`TestResumedRepetitionCountsNoOwnWriteAsACorrection`).
And any row's value passed for the import's own, although a batch leaves only its last; a correction to an earlier duplicate in the same batch is now kept (`TestResumedRepetitionKeepsACorrectionToTheValueOfADuplicate`). A batch that a 413 has divided between the two rows is the exception, and would count as a correction.
If the duplicates are in different batches, the cluster holds the same value either way, and stopping would block every such resumption: `TestKnownIssueResumedImportUndoesACorrectionToAnOverwrittenValue`.
