# A one-row correction doubled its reading

**Found by** an independent model's reproduction on real processes. The row number `id` of a one-row file was constant, so it became a tag, and the correction went to a second series.

**Cause.** A constant column named like an identifier was a tag, so two files with one header got different tags.

**Fix.** That rule is gone. `id` is a field only with several distinct values beside a tag like `turbine`, and otherwise stops the import.

**Cost.** A constant `serial_no`, and a one-row file with an `id`, need `--tags`.

**Test.** `TestColumnRolesNeedEvidence`.
