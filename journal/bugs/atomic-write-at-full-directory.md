# The retry of a batch with accept_partial=false stored lines at a full directory

**Found by** an independent model's test of retries, which killed 2 of 5 nodes for 5 s.

**How it showed.** The directory refused one line of a batch, and the retry stored the other. Concurrent copies also got "partial write" with nothing stored.

**Cause.** The first attempt had recorded its refusal on only the refused turbine's shard. That part has omissions and no row, so the retry's check got `Committed`.
`checkParts` counted omitted lines as a refusal only for `Absent`.

**Fix.** Omitted lines are a refusal for `Committed` too. The lookup that follows every refusal finds out whether another attempt has stored a row.
The new test showed that the answer also lacked the directory's lines if their shard had refused other lines. It now lists both.

**Cost.** One more round trip for the retry of a partly stored batch with `accept_partial=false` at a full directory.

**Test.** `TestLimitsStoreNothingWithoutAcceptPartial` requires that the retry is refused for the directory's line. It does not interrupt the first attempt; the original case, which does, now stores no line of 22,539 batches.
