# A refused row counted as imported

**Found by** a model's reading of the code.

**Symptom.** A row revised a stored reading and added a field, and the series limit refused it. Every repetition, also with room for the series, skipped the revised value as "corrected since", and the older one stayed.

**Cause.** The file got a completion receipt, which states that all its rows were stored.

**Fix.** A file with a refused row gets none, so a repetition stops at a different stored value and names `--restart`. Expired rows are exempt, since no older value of theirs is retained.

**Cost.** While a limit refuses rows of a file, a correction of any of its rows stops its repetition.

**Tests.** `TestValueBeforeARefusedRowIsNoCorrection` and `TestRepetitionWithAnExpiredRowKeepsACorrection`.

The receipts, and the known issues named here, are gone: see [import-conflicts.md](../import-conflicts.md).
