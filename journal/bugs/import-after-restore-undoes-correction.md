# A repeated import undid corrections in a restored cluster

**Found by** an independent model's reading of the code.

**Symptom.** After a restore from a backup, the repetition of an import overwrote a correction and exited with 0.

**Cause.** Receipts are kept by cluster ID, and a restored cluster has a new one.

**Fix.** The receipts of the cluster in `restored_from` count too, but as those of uncompleted imports: the backup may precede the import, so a different value can be the older one. It stops the import, which names `--restart`.

**Cost.** A file with a correction from before the restore stops, instead of skipping it.

**Limit.** A cluster names only its direct origin. After two restores without an import of the file in between, it has no receipt, as in `TestKnownIssueImportFromAnotherMachineUndoesACorrection`.

**Test.** `TestRepetitionAfterARestoreUndoesNoCorrection`.
