# A rebuild forgot refusals and cancellations

**Found by** an independent model's tests of the final refusals, on real processes. A divided batch was applied twice, and a line that the series limit had refused was stored by a delayed attempt.

**Cause.** The shard records both under the turbine's generation. The turbine had no series, so a rebuild freed it, and its next write got another generation.

**Fix.** A rebuild keeps such a turbine like a deleted one, with its shard and generation.

**Limit.** It does so only while the shard's deleted turbines stay within its share of half of `--directory-limit`: 8,333 by default. Otherwise one client with wrong names could use up the exempt entries for good. A line that the directory limit refuses has no shard at all, and still leaves no record.

**Test.** `TestRebuildKeepsTurbinesWithoutRowsWithinHalfOfTheLimit`.
