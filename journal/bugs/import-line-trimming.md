# A line's leading Unicode space was lost

**Found by** an independent model's reproduction on real processes. A measurement that starts with U+00A0 merged into another.

**Cause.** The importer trimmed more than a write does, and had its own search for the end of a string.

**Fix.** It trims only spaces and the line end, and shares that search with the server. Sending 6,000 randomly damaged lines through both then showed one more difference: the importer accepted `0_07`, which it now rejects.

**Test.** `TestLinesAreSplitAsInAWrite` and `TestRandomSeriesSurviveEachExportFormat`.
