# Three columns of one name could not be imported

**Found by** an independent model's use of the command. No use of the advised flags worked.

**Cause.** A flag found only the first column of a name.

**Fix.** A flag also accepts a position, as in `column_3`.

**Test.** `TestColumnRolesNeedEvidence`.
