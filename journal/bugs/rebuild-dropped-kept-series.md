# After a rollback, a rebuilt object lacked its kept series

**Found by** an independent model's test of [the rebuild of lost objects](old-disks-and-replaced-objects.md), on real processes.

**Symptom.** A mistaken `retention set` let a kept event log expire, and the operator returned to snapshots older than `--grace`. The leader rebuilt the lost object by itself.
Reads got 200 with 0 of 20,000 events, and putting the object back no longer helped.

**Cause.** The search for conflicts assumed that the other history had spared the same series. It had not, if it had a higher rollups floor or lacked the selector.

**Fix.** A published list has its history's kept series. An expiry is a conflict wherever this history retains a series and the other one does not. Conflicts are found again when the selectors change.

**Rejected.** Treating every kept series as a conflict: a rollback with equal settings could then never rebuild.

**Cost.** A list grows by its selectors. A list from before format 7 has none, so those in the replacement's footer stand in, which may be outdated. Only a forced recovery rebuilds from such a list.

**Test.** `TestOldDiskRebuildsOnlyFromAnObjectWithItsKeptSeries`.
