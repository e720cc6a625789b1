# `restore` of another location served the old data

**Found by** an independent model's reading of the fix in [restored-cluster.md](restored-cluster.md), and reproduced on real processes.

**Symptom.** On a data directory that was already restored, `sensorlog restore OTHER_DIRECTORY` started normally and served the earlier data. 0.4.0 had refused.

**Cause.** So that a node starts after its backup is pruned, the command read nothing if the data directory named a backup. It never looked at its argument.

**Fix.** The node records the location at which it last found its backup. Any other location is read, and must have that backup with the same checksum.
Deciding by the cluster IDs in the directory was rejected: two directories of one cluster look the same as one that was pruned.

**Cost.** A node whose backup has moved and is also gone needs `server`. The same location with a newer backup still restarts the node, since that is what a service manager's restart looks like.

**Test.** `TestRestoreOfAnotherLocationIsRefusedOnARestoredNode`.

## Three leads that were no bugs

Each was tried on real processes.

| Lead | Result |
|---|---|
| A founder that is lost before a restored group's first election has no remedy | Only a vouch is refused. With three and with five nodes, `node force-recovery` gave up the founder and kept every reading. With three, so did an empty node of its name on another host and peer address. The manual now says so; `TestForcedRecoveryGivesUpAFounderBeforeTheFirstElection` |
| The only token is lost if its node is emptied | As for any lost admin token, a restart with `--tls-dir` gives access; `TestLostTokenOfARestoredClusterIsReplacedWithCertificates`. The emptied node's log now names that remedy. A token on several founders was rejected, since the operator would move one file and leave valid secrets in the others |
| An earlier release's `backup` is accepted at cluster format 4 | The backups had every reading. That of 403ef11 records the tokens. Those of 0.3.0 and 0.4.0 do not, and restore to an open cluster, as the manual states for them. A cluster is at format 4 only while it has a node of 403ef11, which serves those commands anyway, and the request does not tell them from that of 403ef11 |
