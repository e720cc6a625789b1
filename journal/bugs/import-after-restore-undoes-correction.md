# A repeated import undid corrections in a restored cluster

**Found by** an independent model's reading of the code.

**Symptom.** After a restore from a backup, the repetition of an import overwrote a correction and exited with 0.

**Cause.** Receipts are kept by cluster ID, and a restored cluster has a new one.

**Fix.** The receipts of the cluster in `restored_from` count too, but as those of uncompleted imports: the backup may precede the import, so a different value can be the older one. It stops the import, which names `--restart`.

**Cost.** A file with a correction from before the restore stops, instead of skipping it.

**Test.** `TestRepetitionAfterARestoreUndoesNoCorrection`.

## After a second restore

**Found by** an independent model's test of that fix on real processes. The repetition again overwrote the correction and exited with 0.

**Cause.** A cluster named only its direct origin.

**Fix.** The status and the manifest list all origins in `origin_ids`, and a restore keeps them in the record `earlier_origins`. All three are optional, so no format version changes.

**Cost.** One ID for each restore, and one status request for each import into a restored cluster.

**Limit.** A backup that an earlier release made, or whose status came from a node of one, lists no origins. The repetition then undoes the correction (`TestKnownIssueImportAfterAnUnrecordedRestoreUndoesACorrection`).
Nothing in such a backup names the earlier cluster, or tells it from the backup of a cluster that was never restored.

**Rejected.** Counting the receipts of all clusters in a restored one. A file of corrections that was first tried on a test cluster would then stop in production.

**Test.** `TestRepetitionAfterSeveralRestoresUndoesNoCorrection`.

The receipts, and the known issues named here, are gone: see [import-conflicts.md](../import-conflicts.md).
