# A vouch called good disks old, and evidence of an old one could be missed

**Found by** an independent model's power loss on 30 nodes with 600 shards. The second bug was known from [a review](undetectable-old-disks.md).

**Symptom.** `node vouch --all --confirm` failed with "one of their disks is an old copy", although none was. The runbook then leads to a forced recovery.

**Cause.** Two replicas elected a leader and committed while the third polled. The third compared the leader's new report with the follower's earlier one.

**Fix.** A replica that seems to lack a reported commit is asked again, under a nonce that is drawn after that commit was heard of. Only that answer counts.
Using the order of arrival was rejected, because an earlier report can arrive later; the test has both orders. A vouch that is accepted before the answer is safe, since the replica keeps the reported commit as its floor.
A vouch also no longer fails because a move has changed the group's version or dropped the replica.

**Colliding fingerprints.** Late evidence of an old disk was missed once in 255, when two lineages had the same one-byte fingerprint. From format 7 a report carries both lineages in full.
Drawing each lineage with another fingerprint than its predecessor's would not do: an old disk does not know the lineage that it has lost.

**Cost.** One more poll per reporter in the suspicious case, and up to 20 bytes per report. `Message` grows by 16 bytes.

**Tests.** `TestOutdatedReportRefusesNoVouch`, `TestLateEvidenceCountsForEveryLineage` (it failed at seed 603), `TestReportHasOnlyFingerprintsBeforeFormat7`.
