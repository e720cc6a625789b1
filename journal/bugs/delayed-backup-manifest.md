# `--keep` removed the files of a backup that it could not see

**Found by** an independent model's test of backups, as leads. The first was reproduced with real processes and a proxy before SeaweedFS, and the second with a mock server.

| How it showed | Cause | Fix |
|---|---|---|
| A backup was listed, but could not be restored | Its manifest was stored after its command had failed, and after a later `--keep` had removed its files. A repeated upload, or the rewrite of a pinned manifest, could do the same | A copy in `pending/` precedes each upload. `--keep` leaves its files, and new backups skip its number, for 7 days unless every upload was answered |
| A listing ended early without an error, so that used files would count as unused | The S3 client takes any XML document with status 200, such as a proxy's error page, for an empty last page | The root element must be that of a listing |
| The only backup of another cluster was removed, in an independent model's test of these fixes | A proxy's page in place of its manifest counted as damage, and old damaged manifests were removed | In a bucket, an unreadable manifest or pending copy fails `--keep`, until it is readable or an operator deletes it |

**Wrong guess.** Paging was correct: a cut page, or one without its continuation token, already gave an error.

**Rejected.** A marker that hides a manifest until it is confirmed: a delayed upload of the marker would hide a successful backup.

**No bug.** A backup to a full local disk failed in 4 s. One to a server that answers 500, as a full one may, failed after 108 s, because the S3 client, the node and the command each retry.
That status does not tell a full disk from an outage, which the retries are for. The earlier backups stay intact.

**Cost.** A backup to a bucket lists every shard once more, and each added or removed manifest takes an upload and a removal. After an unanswered upload, one backup's files stay for 7 days.
A manifest that is delayed for longer, or a `--keep` of an earlier release, can still give a backup that `backup verify` refuses.

**Tests.** `TestDelayedManifestKeepsItsFiles`, `TestPruneKeepsAManifestThatAProxyHasReplaced` and `TestPagedListingIsCompleteOrFails` failed before. `TestPendingManifestExpires`, `TestPruneKeepsTheFilesOfAPendingManifestThatAProxyHasReplaced` and `TestRepeatedUploadCountsAsUnknown` cover the new parts.
