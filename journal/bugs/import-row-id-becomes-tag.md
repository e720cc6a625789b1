# A row number became the tag

**Found by** an independent model's reproduction on real processes. `id,time,meter,energy` gave 1,000 series instead of 2.

**Cause.** The column that separated most rows won, and a row number separates all.

**Fix.** A column of an unknown name is a tag only if it has about one row for each of its values at each timestamp, and is the only such column.

**Cost.** Two such columns, as in a hierarchy, need `--tags`.

**Test.** `TestColumnRolesNeedEvidence`.
