# A retry with `rp` across an upgrade from 0.2.0

**Found by** a model's reading of the changelog, and reproduced on a real node.

**Symptom.** 0.2.0 stored `db=d&rp=week` in the bucket `d`. After the upgrade, the same request with the same batch ID got 422. Once the ID is no longer recent, it would be stored in `d/week`.

**Not changed.** The bucket is part of a batch's content, and 0.3.0 changed the bucket on purpose. A shard cannot tell this retry from a write to `d/week` that reuses the ID of one to `d`, and must never answer the second as a duplicate.
The upgrade step of 0.3.0 covers it: without `rp`, the retry got 204 and one reading was stored. Nothing is lost or overwritten either way.

**Rejected:** also looking for the batch under the bucket `d`. Neither a batch's record nor the cluster says which release wrote it. So a file that is sent with the same IDs first to `d` and later to `d/week` would get 204 and not be stored, which is worse than a copy in a second bucket.

Knowing the release would not suffice either. 0.2.0 stored the same bytes for `db=d` and for `db=d&rp=week`. A later request for `d/week` is a new write after the first and a retry after the second, so any answer is wrong for one of them.

**Test.** `TestKnownIssueRetryWithRetentionPolicyAfterUpgrade`.

**Since the [minimum format](../minimum-format.md),** the code and the `TestKnownIssue` tests above that concern releases before 0.5.0 are gone. docs/installation.md lists what an upgrade still needs.
