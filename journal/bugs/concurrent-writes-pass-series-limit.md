# Concurrent writes passed the series limit

**Found by** an independent model's test with 32 concurrent requests.

**Symptom.** A shard with a limit of 1,000 series got up to 2,700.

**Cause.** The leader reserved the memory of the series in its unapplied entries, but not their count.

**Fix.** It reserves both. A row that only the reservations exclude waits for those entries, since they may define the same series, or never commit.

**Cost.** Near `--series-limit`, requests with new series follow each other.

**Test.** `TestUnappliedEntriesCountAgainstTheSeriesLimit`.
