# `node remove` and `node drain` trusted a stale map

**Found by** an independent model's test with a partitioned node first in `--url`. **Fixed.**

For a node that had joined or been activated during the partition, the command printed that it was removed or drained while it held up to eight replicas. For another node it waited without end.

**Cause.** The change went to a node that could apply it, but the wait polled the first URL, and accepted a map of any age.

**Fix.** The wait uses the order of URLs that the change used. The reply to the change names a map version, and the wait ignores older maps. Nodes of earlier releases name none, so only the first part applies to them.

Another model then showed that the wait never ended if it fell back to the partitioned URL, so it now passes over a URL whose map stays older for 2 s.
It still waits at a node that is partitioned after the request, until that node is reconnected.

**Tests.** `TestEvictionIgnoresAMapFromBeforeTheRequest`, `TestWaitForMapVersionPassesOverAStaleURL`.

## Open: two regressions of the probes

The same tester found these in 3cdd987. Both end with an error, and neither has a test. The probes stay, since without them a partitioned first URL blocked `node vouch` during an outage.

- Behind two idle nginx proxies, an attempt is three requests, so round-robin over three nodes sent each retry's change to the same paused node.
- Without a directory, a deletion does not need the metadata group, but `delete --confirm` prefers the side of a partition that has it.
