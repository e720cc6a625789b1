# A wide table repeated a column name

**Found by** an independent model's reproduction on real processes. A tag and a sensor named `status` gave two equal columns.

**Cause.** Only the names of the long form were reserved.

**Fix.** The label gets `label:`, and a sensor named like another column gets `field:`. Two aggregates of one name are an error.

**Test.** `TestRandomSeriesSurviveEachExportFormat`.
