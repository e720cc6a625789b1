# On a nearly full disk, deletions and retention freed nothing

**Found by** an independent model's reproduction on real processes.

**Cause.** A due merge outranks every cleanup. One that did not fit was chosen again for ever.

**Fix.** After a job fails for lack of space, the store attempts one rewrite of a file with deleted or expired data, or the rollup job that expiry waits for. After a failure it turns to the next.

**Test.** `TestRemovalsFreeSpaceBehindAMergeThatDoesNotFit`.
