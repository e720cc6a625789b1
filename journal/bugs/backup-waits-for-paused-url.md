# A backup waited 90 s for every shard that began at a paused URL

**Found by** an independent model's test of the operator's tools. With one of three URLs paused, 36 of 120 shards had begun after 200 s. Without that URL the backup took 4 s.

**Cause.** The first URL rotates with the shard, and nothing recorded a stall for the later shards.

**Fix.** First attempts skip a URL that has stalled. Retries still rotate through all, so a node that stalled once is not excluded.

**Test.** `TestBackupDefersAURLThatHasStalled`.
