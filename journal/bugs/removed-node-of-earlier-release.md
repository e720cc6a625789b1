# The removed last node of an earlier release never exited

**Found by** an independent model's reproduction on real processes.

**Cause.** The version of the map that removed the node also raised the format, so the node could not decode it.

**Fix.** The format rises no sooner than 3 s after a removal.

**Limit.** Such a node that is down in that time never learns of its removal, and answers 503. It exits only for a map that lacks it, in a format that it can read, and the cluster no longer writes one (`TestKnownIssueRemovedNodeOfAnEarlierReleaseGetsNoMap`).

**Test.** `TestFormatWaitsUntilARemovedNodeHasHadItsMap`.

**Since the [minimum format](../minimum-format.md),** the code and the `TestKnownIssue` tests above that concern releases before 0.5.0 are gone. docs/installation.md lists what an upgrade still needs.
