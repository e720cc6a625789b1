# Repeating two imports after a deletion kept the older file

**Found by** an independent model's test on real processes.

**Symptom.** A raw file and its corrected version were imported, deleted, and imported again in the same order. The second command skipped its readings as "corrected since" and exited with 0, and the raw values stayed.

**Cause.** The first repetition restored the deleted readings, and the second took every different value for a later one.

**Fix.** A repetition records a hash of each completed reading that the cluster lacks, before it writes. A supposed correction with such a value stops the import, which names `--restart`. Expired readings are not recorded.

**Rejected.** The times of the receipts do not order the rows of a file that grows. Removing all other completion receipts would stop imports that the deletion did not touch.

**Cost.** 8 bytes of state for each restored reading, and one request for the retention floor. If a repetition has restored the corrected file's values, that of the raw file alone now stops too, instead of skipping them.

**Test.** `TestValueThatARepetitionRestoredIsNoCorrection`.
