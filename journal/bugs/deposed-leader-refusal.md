# A deposed leader refused known series

**Found by** an independent model's reproduction on real processes, with a paused leader.

**Symptom.** A resumed node answered 400 `series_limit` for a series that its successor had created. Collectors discard such a line.

**Cause.** A success waits for a majority, but a refusal was derived from the leader's own state and sent at once.

**Fix.** Every final refusal of a shard (series limit, retention floor, used batch ID, malformed rows or unknown IDs) waits like a linearizable read: for a heartbeat round, and until the leader has applied its whole log.
Otherwise the answer is "not ready", and the sender tries again. That also covers a retention floor that the leader had appended and never committed, and a series that a pending entry defines.

**The other final refusals** needed no change. The directory's leader confirms its role before each lookup. The receiving node's retention floor is a committed one, and floors never fall. `earlier_attempt` comes from applied entries.

**Cost.** One round trip per refused part.

**Tests.** `TestDeposedLeaderRefusesNoKnownSeries`, `TestFinalRefusalWaitsForAMajority`, `TestSeriesOfAPendingEntryIsNotRefused`.
