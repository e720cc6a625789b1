# A restored cluster was open, and its nodes misused the backup

**Found by** the manual's own account (tokens, DNS rebinding), and by independent models' tests of the operator's tools on real processes (the others).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without TLS, a restored cluster was open | A backup knew nothing of tokens | The manifest records that the cluster required tokens. The cluster is created with one new admin token, in a file of the seed that creates it | `TestRestoreOfAClusterWithTokensIsNotOpen` |
| A restored node did not start once its backup was pruned | `restore` always read the manifest | With `--backup`, a node that has completed that restore reads nothing | `TestRestoredNodeStartsWithoutItsBackup` |
| A vouch for an emptied disk was accepted, and lost a write | `restore` refilled any empty disk with the old backup | Only a founding disk gets the backup | `TestRestoreLeavesAReplacedDiskEmpty` |
| With `--insecure` and no tokens, DNS rebinding could read by GET | Only requests with `Origin` were checked | Requests with a browser's `Accept-Language` are checked too, for names that a stranger can own | `TestReboundReadIsRefusedOnANonLoopbackAddress` |

Restoring the old tokens would keep collectors working, but revive every token that was revoked after the backup. Checking the `Host` of every request would lock out Prometheus and Grafana wherever they use a DNS name.

The first version went by the command's own flags. Another independent model passed the token in the URL and got an open cluster, so the status now tells.

**What remains.** Backups from before 0.5.0 do not say whether tokens were required. The rebinding test uses the headers of the Fetch standard, and no real browser.

**A regression,** found by another independent model. If two nodes are emptied before a restore has finished, they count as lost disks, and their shards stay down; 0.4.0 resumed.
Installing the backup while the map still lists the founder's disk did not help, since the replicas count as lost all the same, and it refilled a disk that was replaced just after the founding.
The cause was that two restored founders could elect a leader without the third, which therefore proved nothing. The first election of a restored group now needs every founder, as in a new group, so the same rule lets it form.
If a founder dies before that election, its node must be started again, even empty; a vouch is refused. The Spin models and the simulation have no restored groups.
Tests: `TestRestoreResumesOnTwoEmptiedDirectories`, `TestFirstElectionOfARestoredGroupNeedsEveryFounder`, `TestRestoredGroupNoticesTwoLostDisksAfterItsFirstElection`.

`restore` without `--backup` also refused to restart once a newer backup existed. It now keeps the backup that its data directory names (`TestRestoreRestartsAfterANewerBackup`).
Still open: the only admin token is lost with the data directory that holds it.

**Cost.** Collectors get 401 from the restored cluster until they have new tokens. A proxy that passes on a browser's `Accept-Language` must use the advertised name.

**Two corrections,** found by an independent model's test with five nodes. Only a group that has not yet had a leader survives two emptied nodes; the others rightly count a lost majority, and the manual now says so.
An emptied node that ran `restore` without `--backup` after a newer backup was refused without a remedy. The refusal now names the cluster's backup. Taking that backup unasked was rejected, since the operator may mean to restore the newer one.
