# A repeated import of unsorted rows took quadratic time

**Found by** a model's test of the importer with a shuffled file.

**Symptom.** Ten times the rows took 24 times as long.

**Cause.** The comparison read the stored range of each window of a million readings. In a shuffled file that is the whole range.

**Fix.** Readings within a range that was already read are [partitioned by time](../import-conflicts.md#rows-in-random-order), and compared after the last window.

**Test.** `TestComparisonOfUnsortedRowsReadsTheStoredRangeTwice`.
