# `delete --end now-30d` removed today's readings through a node with a wrong clock

**Found by** an independent model's test of the operator's commands with shifted clocks.

**Cause.** The receiving node resolved `now` by its own clock. Retention, the other removal by time, needs a majority of clocks.

**Fix.** A deletion with a relative edge, and its preview, need that clock to be within a minute of the one that retention would use. Resolving the edge in the command was rejected: it would trust the operator's clock instead, and leave the HTTP API as it was.

**Cost.** Such a deletion makes one call to each node of the metadata group, and fails without their majority. One with absolute edges does not.

**Test.** `TestOnlyAClockThatAgreesWithTheMajorityIsConfirmed`.
