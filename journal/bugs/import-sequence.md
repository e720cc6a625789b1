# `--ambiguous-time sequence` moved or overwrote an hour

**Found by** an independent model's reproduction on real processes. A repeated row moved the rest of its hour, and each hourly file started in the first hour again.

**Cause.** Each row was judged by its predecessor alone, and a first row was assumed to be in the first hour.

**Fix.** A pass over the file finds each series' one step back. Without exactly one, the rows of that hour are rejected; two rows at the full hour count as hourly data. Carrying the state across files was not built, since a file that is imported alone would still be wrong.

**Cost.** Sparse events and files that hold only one of the two hours need `earlier` or `later`.

**Test.** `TestSequenceNeedsOneStepBack`.
