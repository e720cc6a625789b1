# Label lists showed deleted series

**Found by** an independent model's reproduction on real processes.

**Cause.** A list without a selector read the catalog's index, from which only the next flush removes dropped series.

**Fix.** In a catalog with drops, a name or value is listed only if a series that is not dropped has it. The search stops at the first.

**Test.** `TestLabelListsOmitDroppedSeriesBeforeACompaction`.
