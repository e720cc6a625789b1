# One line made the feed list every bucket since 1970

**Found by** an independent model's test of the fix in feed-omitted-changes.md, which caused it.

**How it showed.** A line with a wrong clock and a text that is a time listed 30 million buckets with `step=1m`, and no cursor passed it until all were sent.

**Cause.** A value that may end an event reaches until now. Deletions had a bound of 200,000 buckets, but writes had none.

**Fix.** A write has the same bound, with or without `end_field`. Beyond it the feed sends the range as a `deletion`, which a subscriber reads again.

**Cost.** The buckets of an event are counted before they are listed. Other readings are unaffected.

**Test.** `TestFeedSendsARangeForAnEventWithTooManyBuckets`.
