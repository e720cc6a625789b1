# Two empty disks after a forced start lost all writes unnoticed

This bug is partly open.

**Found by** an independent model's fault tests on real processes. Release 0.6.0 has it too.

**How it showed.** A founder of a new or restored cluster crashed before the [first election](../first-election.md), and a forced recovery started the groups. The other two nodes acknowledged writes, and then started on empty directories beside that founder.
All groups elected leaders in epoch 0, `status` said healthy, and leader reads returned no data, or the backup's.

**Cause.** One intact founder that had never voted counted as proof that the group had never started. A forced recovery needs no vote.

**Fix.** A majority of lost founders is a lost majority before the first election too. The exception is a restored group with an intact founder whose process has run since before the cluster's creation, which a flag in its reports says.

| Option | Result |
|---|---|
| No exception | Two directories that are emptied in mid-restore would wait for the operator again, which was [reported as a regression](restored-cluster.md) |
| The exception for new clusters too | Their first election follows the creation at once, so it would gain little, and leave the loss possible beside a paused founder |
| The emptied founders wait until the intact one has ended its poll, without a flag | It may have ended that poll before its crash |

With that rule alone, the second forced recovery repeated the metadata epoch 1, and an original disk that returned stopped all nodes as a split. Beside an intact founder in term 0, it now omits one metadata epoch,
skips twice as many shard epochs, and keeps that founder, because an emptied one [may have survived the first](original-disk-of-a-repeated-survivor.md).

**Cost.** Nothing on the path of a write or a query. A new cluster that loses two disks before its first election needs a forced recovery. So does a restore with two emptied directories, if the third node has restarted or runs an earlier release.

**Open.** A restoring founder that was paused or cut off during the forced start, and has never restarted, sees exactly an interrupted restore.
In any cluster, the loss of the survivor's disk alone goes unnoticed if the forced start gave up both other founders: they see a formation with one replaced disk.

**Tests.** `TestSecondForcedStartOfANewClusterOutranksTheFirst`, `TestTwoEmptyDisksAfterAForcedStartWaitForTheOperator`, `TestRestoringProcessSuppliesTheBackupToTwoEmptiedFounders`, `TestKnownIssueRestoringProcessMissesAForcedStart`, `TestKnownIssueLostDiskOfAForcedStartOnOneFounderGoesUnnoticed`.
