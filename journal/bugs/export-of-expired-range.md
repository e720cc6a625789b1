# An export of an expired range succeeded

**Found by** an independent model's reproduction on real processes. With `--start` before the readings floor it exited with 0 and the retained rows.

**Cause.** The command did not look at the floor.

**Fix.** It compares `--start` with the floor before and after the copy.

**Cost.** Such a command needs a later `--start`, or none.

**Test.** `TestExportRefusesExpiredRange`.
