# Deletions on other shards blocked known series

**Found by** an independent model's reproduction on real processes.

**Symptom.** While a cleanup loop ran, a batch with one line over `--series-limit` got 503, and its known series were not written.

**Cause.** A leader postponed every refusal while any shard of its node held dropped series, whose memory a flush would free. That cannot make room under a limit on one shard's series count.

**Fix.** The leader repeats the check as if that memory were free, and refuses at once the rows that still do not fit. It no longer adds to them the rows that only estimates exclude.
A row that lacks only memory still waits for the flush, since a deletion must free the limit.

**Test.** `TestDeletionOnAnotherShardDelaysNoRefusal`.
