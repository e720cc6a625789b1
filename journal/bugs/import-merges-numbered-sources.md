# Numbered sources were merged

**Found by** an independent model's reproduction on real processes. Three sources that took turns in a column `unit` became one series. So did names like `1.1` or `01:02`, negative numbers, and `V1` beside `V2`.

**Cause.** Rules took the shape of a state, continuity, a sign or a sibling's name as proof of a field.

**Fix.** They are removed. A field needs a name that says so, or fractions that seldom repeat. [import.md](../import.md#evidence-or-a-stop) has the design, and what stays undecidable.

**Cost.** Integers, booleans and text under an unknown name need `--tags`.

**Test.** `TestColumnRolesNeedEvidence` and `TestRandomTablesAreImportedExactlyOrRefused`.
