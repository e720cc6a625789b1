# The status needed "no action" for a failed disk

**Found by** an independent model's test with a file size limit of 0.

**Symptom.** The only problem was "Shards that are catching up", with "No action is needed". They never did.

**Cause.** A node's report said nothing about its disk.

**Fix.** The report names a failed write of the WAL, a sync or a save of the map that has stalled, flushes or merges that have failed for 5 s, and a disk with under 1 MiB free. Each is a warning with a remedy, also on the shards that wait for that node. Catching up no longer promises to end.

**Test.** `TestStatusNamesAFailedDiskUntilItWorks`.

## Stalled moves and the controller

**Found by** reading. The status was healthy while a move was retried forever, or the controller could not start: only the controller's log knew.

**Fix.** The leader of the metadata group reports both. A move counts as stalled if neither its voters nor its learner's lag have improved for 5 minutes, or twice the heal delay if that is shorter, across canceled and failed attempts.
A controller counts as failed after 15 s without a finished reconciliation.

**Cost.** A download of one segment that takes longer than that is reported too.

**Tests.** `TestStatusWarnsOfAStalledMove`, `TestStatusWarnsOfAMoveThatFailsToStart` and `TestStatusWarnsOfAControllerThatDoesNotWork`, none on real processes.
