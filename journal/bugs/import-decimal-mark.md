# One cell multiplied all decimals

**Found by** an independent model's reproduction on real processes. A quoted `12,45` made 7.000 import as 7000.

**Cause.** One cell of any column selected the decimal comma, and with it the point as a separator of thousands.

**Fix.** Reading 1.234 as 1234 needs as many proving cells in its own column, and never happens in a file separated by commas without `--decimal`.

**Test.** `TestNumbersNeedEvidence`.
