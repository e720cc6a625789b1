# Rejected rows exhausted memory

**Found by** an independent model's reproduction on real processes. 5 million took 1.25 GiB.

**Cause.** Only valid rows completed a block.

**Fix.** 16,384 rejections do too. The peak was then 90 MiB.

**Test.** `TestRejectionsAreNotAccumulated`.
