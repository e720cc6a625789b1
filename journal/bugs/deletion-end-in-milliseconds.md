# A deletion with `--end` in milliseconds had no upper bound

**Found by** an independent model's test of the operator's commands.

**Cause.** A number means Unix seconds, and an `end` after 2262 was clamped, which is harmless in a query. The deletion removed everything up to the present.

**Fix.** A deletion refuses an edge outside the range of timestamps.

**Test.** `TestDeletionRefusesAnEdgeInAnotherUnit`.
