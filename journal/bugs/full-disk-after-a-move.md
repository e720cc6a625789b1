# A node on a full disk could not start after a replica had left it

**Found by** an independent model's fault run with full disks and moves.

**Cause.** The WAL has the replica's records before its drop record, so the replay created its directory again, only to delete it.

**Fix.** A directory that cannot be created is an error only if no later record drops the replica.

**Test.** `TestFullDiskOpensAfterAReplicaWasDropped`.
