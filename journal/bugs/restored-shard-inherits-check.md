# A restored shard inherited the check of a forced recovery

**Found by** an independent model's reading of the backup's use of that check. It was not reproduced on processes.

**Cause.** A marker says that after the forced recovery of a shard epoch, the shard still had the last rebuild. A backup keeps markers, and a restored cluster counts shard epochs from 0 again.
So its first forced recovery could count as checked at once. Until the next lookup, a backup or a scan could then trust a shard that had lost a rebuild, and with it the generations that recognize retries.

**Fix.** In a restored cluster, the marker ends with the cluster's ID. Other clusters' markers are unchanged.

**Test.** `TestRestoredShardDoesNotInheritTheCheckOfAForcedRecovery`.
