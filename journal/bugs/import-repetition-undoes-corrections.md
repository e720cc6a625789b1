# Repeating an import undid later corrections

**Found by** a model's reading of the manual. A completed import left no state, so the same command wrote the old values again.

**Cause.** A repeated file cannot be told from a corrected one without a record.

**Fix.** Each file leaves a receipt, named by a hash of its content, labels and cluster. A file with a receipt is compared with the stored readings, and a different value stops the import. The first version missed the likeliest case, a logger's file that has grown, so a receipt now also matches the start of a file. An independent model's test then showed that it missed a file that had been compressed since, and a last row without a line break; both now match. Reusing the batch IDs was rejected, since a file could then not be imported again after a deletion.

**Cost.** A repetition needs the role `read` and at most a million corrections, or `--restart`. An import from a pipe needs a writable state directory. Without a receipt, as on another machine, old values cannot be told from a correction of the correction, and win as any later write does.

**A regression of that version.** It stopped a scheduled import of a logger's file for good after one correction, and any repetition of over 4 million readings. Now the comparison runs in batches, and the corrected readings are skipped.
Their hashes are part of the checkpoint, since they change the batches. Skipping every difference would have been wrong: after an interrupted import, other flags or a continued last line, the stored value may be the one to replace.
So a second receipt records completion with the layout, and only its rows are skipped. The other cases still stop.

**Test.** `TestRepeatedImportKeepsCorrections`, `TestGrownFileIsImportedAroundACorrection`, `TestOlderValueIsNotTakenForACorrection` and `TestReceiptMatchesCompressedAndExtendedFiles`.

**A regression,** found by an independent model's test of the skipping: after an import with the right zone and one with a wrong zone, a third with the right zone skipped the misplaced values as corrections. An import now first removes that file's completion receipts for other layouts. `TestValuesOfAnImportWithAnotherZoneAreNoCorrections` shows it.

The receipts, and the known issues named here, are gone: see [import-conflicts.md](../import-conflicts.md).
