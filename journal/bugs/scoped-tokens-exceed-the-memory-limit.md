# Tokens with long scopes exceeded the memory limit

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** 25,000 tokens with 90 selectors each took a node with 256 MiB to 458 MiB.

**Cause.** Only their number was limited, and each save and load held the whole table a second time as JSON.

**Fix.** The file is encoded and decoded one token at a time, in the same format. A node refuses to create a token once the valid ones would exceed a quarter of its `--memory-limit`. The same run creates 9,883 tokens and takes 246 MiB.

**What remains.** The node that receives the request decides, so a smaller node of the same cluster is not protected. The table is in no class, and caches yield to it only as uncharged heap. Expired tokens do not count.

**Tests.** `TestSavingScopedTokensDoesNotCopyTheTable`, `TestCopyFileIsOneJSONValueWithAChecksum`, `TestScopedTokensBeyondTheirMemoryAreRefused`.
