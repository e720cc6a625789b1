# Repeating two imports after a deletion kept the older file

**Found by** an independent model's test on real processes.

**Symptom.** A raw file and its corrected version were imported, deleted, and imported again in the same order. The second command skipped its readings as "corrected since" and exited with 0, and the raw values stayed.

**Cause.** The first repetition restored the deleted readings, and the second took every different value for a later one.

**Fix.** A repetition records a hash of each repeated reading that the cluster lacks, before it writes. A supposed correction with such a value stops the import, which names `--restart`. Expired readings are not recorded.

**Rejected.** The times of the receipts do not order the rows of a file that grows. Removing all other completion receipts would stop imports that the deletion did not touch.

**Cost.** 8 bytes of state for each restored reading, and one request for the retention floor. If the corrected file alone was restored, the raw file stops until the corrected one is imported with `--restart`. A `--restart` reads its files once more for each record.

**Test.** `TestValueThatARepetitionRestoredIsNoCorrection`.

**Two faults of the first version,** found by another independent model. It recorded only completed rows, and so missed a repetition with another flag.
And it stopped the raw file for good after a correct restoration. A record now also holds the values that the same command overwrote, and `--restart` removes its files' values. `TestRestoredValueIsACorrectionOnceItsOrderIsKnown` shows both.

The receipts, and the known issues named here, are gone: see [import-conflicts.md](../import-conflicts.md).
