# The rebuild of a full directory never ended

**Found by** an independent model's reproduction on real processes, with 2 million turbines at 100 Mbit/s.

**Cause.** The table was one log entry of about 40 MB. It ended the leader's term, and each successor began again.

**Fix.** Records are committed in entries of about 256 KiB. The table's second record marks a further rebuild as begun, and its last one takes that back. So a leader of any release that finds only a part of it rebuilds again.

**Limit.** A shard's list of its turbines is still one entry, of 9 bytes per turbine.

**Test.** `TestLargeTableIsCommittedInSmallEntriesAndUsableOnlyWhole`.
