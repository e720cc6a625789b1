# A follower behind a slow link never caught up

**Found by** an independent model's test of real processes behind a rate-limiting proxy.

**Symptom.** At 10 Mbit/s a follower of 24 shards received 120 MiB in 100 s and kept none. With another node down, every write got 503.

**Cause.** Each of 24 downloads asked for 1 MiB with a timeout of 15 s. Together they needed 20 s, and a partial chunk is discarded.

**Fix.** A chunk has the size that its download receives in 3 s ([slow-links.md](../slow-links.md)). The same backlog takes 31 s.

**Tests.** `TestCatchUpUsesASlowLinkWithoutTimeouts`, `TestCatchUpKeepsItsBytesWhenTheLinkSlowsDown`, `TestCatchUpReachesFullChunksOnAFastLink`.
