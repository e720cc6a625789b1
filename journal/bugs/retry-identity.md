# One request had several identities

**Found by** independent models' tests of clients, access control and retention, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A retry under a token of another scope undid a correction | The scope was part of both hashes of the batch's key | A scoped batch is also recorded and looked up under its *shared key*, the one that it has without a scope |
| A retry with the bucket `wind/autogen` got 422, and later applied again | The name in its fingerprint depended on the staged rows, which lacked the expired ones | The node [no longer drops expired rows](retry-answers.md), so the name depends on the request alone |
| A write to `wind/autogen` with an ID got 403 under the scope `{_bucket="wind"}` | The search for an attempt through 0.5.0 parsed the batch under the name as sent, with the scope | That parse only chooses the shards to ask, and has no scope |

| Option for scopes | Why not, or why |
|---|---|
| One key for all scopes | Two farms that both count their batches from 1 would give each other 422 |
| The ID hash per scope, and the content hash shared | The node's table proves by the ID that a segment lacks a batch, so the retry would look new. Records of 0.6.0 would need a second lookup anyway |
| **Both keys** | Chosen. Writes without a scope are unchanged, records of 0.6.0 are found under the header's key, and only that key causes a 422 |

**Cost.** A scoped batch has a second record, about 10 bytes on disk, and a second entry in the node's table, which halves the time for which a full table remembers it.
The shared key is XXH3, because it must equal the key of a write without a scope. So a scoped client that knows another's ID and whole content beforehand can make that batch count as a retry, which SHA-256 had prevented.

**What remains.** A batch that was stored under a scope before format version 7 has no shared key, so only that scope recognizes it: the hash of its content cannot be computed without that scope's key (`TestKnownIssueRetryUnderAnotherScopeOfABatchFromBeforeFormat7`).

**Tests.** `TestConcurrentCopiesOfAnyScopeApplyOnce`, `TestRetriesGetTheirFirstAnswerAcrossRetentionScopesAndARestore`, `TestBucketAliasIsCheckedUnderItsNormalizedName`, `TestIdentityOfABatchWithABucketAliasIgnoresTheFloor`.
