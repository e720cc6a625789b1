# `--missing` dropped zeros, and missed a sentinel

**Found by** an independent model's reproduction on real processes. `--missing=-9999,0` was the list of -9999 and 0, and `-999.9` did not match in a 32-bit Parquet column.

**Cause.** The flag was split at commas, and compared as text.

**Fix.** A comma between digits is refused for a file with decimal commas. Numbers are compared by value, also with their nearest 32-bit float. The first attempt missed a file whose only commas were in the cells that the flag matched.

**Test.** `TestNumbersNeedEvidence`.
