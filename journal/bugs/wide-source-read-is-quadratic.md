# A read of a wide source took quadratic time

**Found by** a model's test of the limits on a real node.

**Symptom.** An export of 4 million readings in 3,000 fields took 28 s, and its eight parts 1.6 s. Rollup jobs were as slow. A median of 670 fields took 47 times as long as their mean.

**Cause.** Beyond 32 MiB of cached headers, each block's header and timestamps were decoded for every field. Percentiles, conditions, bins and gaps read each series apart, and so shared no header at all.

**Fix.** Further blocks [decode several fields at once](../storage-reads.md#wide-sources), and analyses [announce their fields](../native-analysis.md#a-median-against-a-mean).

**Tests.** `TestReadOfAWideSourceCostsAsMuchAsItsParts`, `TestWideSourceIsReadExactly`, `TestAnalysisOfAWideSourceReadsEachBlockOnce`.
