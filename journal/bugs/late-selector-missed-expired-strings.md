# A late selector took a series whose strings had all expired for intact

**Found by** an independent model's test of retention. A field changes from strings to numbers, its strings expire, and `--keep` is added. An export from before the floor then succeeded without the strings.

**Cause.** The examination looked for rollups below the floor, and for retained strings. Such a series has neither.

**Wrong guess.** That an expired string leaves no trace. The daily rollups have a record for each day of only strings, and keep it until the rollups floor.

**Fix.** The leader also looks for such a record. A deletion leaves the same one, so days that a tombstone of the series overlaps do not count; otherwise deleting a range would no longer permit its import. No format changes, and data of 0.6.0 has the records too.

**Still open.** Daily rollups are local. A leader lacks the record if it was built after the expiry, or if the strings expired before its rollups covered them, which takes up to 90 minutes (`TestKnownIssueLaterSelectorMissesStringsThatHaveAllExpired`).

| Option for the rest | Why not |
|---|---|
| The same record in final files, which replicas copy | Not built. Final files are computed from rollups, where a deleted day looks the same, or from readings, which would fetch every tiered object that has a string. Existing files would still lack it |
| Reading the expired strings that are still stored | It covers only the time until the next merge |

**Cost.** One lookup in the daily rollups per series that is otherwise intact. After a rebuild of its rollups, a day on which only other fields of its source had readings can count too, and the series then keeps its floor.

**Test.** `TestLaterSelectorLeavesTheFloorOfASeriesWhoseStringsHaveAllExpired`.
