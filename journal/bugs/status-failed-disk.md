# The status needed "no action" for a failed disk

**Found by** an independent model's test with a file size limit of 0.

**Symptom.** The only problem was "Shards that are catching up", with "No action is needed". They never did.

**Cause.** A node's report said nothing about its disk.

**Fix.** The report names a failed write of the WAL, a sync or a save of the map that has stalled, flushes or merges that have failed for 5 s, and a disk with under 1 MiB free. Each is a warning with a remedy, also on the shards that wait for that node. Catching up no longer promises to end.

**Test.** `TestStatusNamesAFailedDiskUntilItWorks`.
