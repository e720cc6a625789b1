# Rows without a valid time vanished

**Found by** an independent model's reproduction on real processes. A first row without a time passed as units, and `#WERT!` as a comment.

**Cause.** Both tests looked at the row alone.

**Fix.** A unit row needs texts above columns of numbers that the data does not repeat. A row that starts with `#` and has all its cells is rejected, unless `# ` precedes its time. The first attempt rejected a unit row of dashes, which generated variants of real files showed.

**Test.** `TestTimesNeedEvidence`.
