# A damaged segment of a sole replica blocks replication and backups

**Found by** an independent model's test of forced recoveries, on real processes. **It is still open** (`TestKnownIssueDamagedSoleReplicaBlocksBackups`).

**Symptom.** After one flipped bit on a single node, or on the survivor of a forced recovery, the shard got no further replica, and every backup failed with `unexpected EOF`.
`status` said that a peer repairs the file. Writes, and reads of other pages, still worked.

**Cause.** A damaged segment is never sent or merged. Only a peer's file replaces it, even after its readings have been deleted or have expired.

**Not built.** Rewriting the segment without the damaged pages would turn an error into wrong answers: missing readings, or the older values that they had overwritten.
That needs an operator's confirmation, and so a new command. A merge that skips only deleted blocks needs none, but was not attempted.

**Changed.** `status` names a remedy: a restore, or an export into a new cluster. In the reproduction, 1 of 20 turbines was unreadable, and after its deletion the export had all other readings.
A backup names the damaged file, because the node now checks for known damage before the first byte of its stream.

**Tests.** `TestKnownDamageIsReportedBeforeTheStream` and `TestDamagedSoleReplicaNamesItsRemedy` failed before.
