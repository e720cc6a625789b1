# Repeated deletions and rebuilds filled the series memory

**Found by** an independent model's reproduction on a real process.

**Symptom.** With a constant number of series, new ones got 400 after many deletions or directory rebuilds, also after a restart.

| Cause | Fix | Test |
|---|---|---|
| Each deletion's marker named every turbine that lost a field | It names only those that lose a whole source | `TestRepeatedDeletionsKeepNoSeriesMemory` |
| Sources stopped sharing their list of fields when they gained one, also at a start | Lists that grow alike stay shared | The same |
| No marker was ever removed | The leader adds superseded markers to the IDs that a deletion drops | `TestDeletionsKeepOnlyTheMarkersThatNameATurbineLast` |
| Each rebuild left a list of all turbines | A rebuild ends with a deletion that matches nothing | `TestRebuildDropsTheMarkersThatItSupersedes` |

**Rejected.** Dropping markers inside apply: replicas of different releases could assign different IDs to a marker that is added again, and a segment would not carry the drop.
The entry of a deletion already does, in every release that has a directory.

**Cost.** One further entry and flush per shard and rebuild. Each pass of a deletion reads the shard's markers.

**What remains.** The small markers of farms in earlier epochs stay.
