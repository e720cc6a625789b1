# `delete` printed "Deleted nothing" through a 0.2.0 node

**Found by** an independent model's test of a rolling upgrade.

**Cause.** 0.2.0 sends no counts for a confirmed deletion, and the command read missing counts as zero.

**Fix.** Missing counts are nil, and the command says that it has deleted without counting.

**Test.** `TestDeletionWithoutCountsIsNotReportedAsEmpty`. It tests a function that the fix introduced, so the failure before the fix is that of the reproduction with the binary of 0.2.0, which now passes.
