# Merges and rollups exceeded the memory limit

**Found by** three reproductions of an independent model on real processes. Each job ran again after a restart.

| Input | Cause | Fix | Test |
|---|---|---|---|
| Short-lived series, deleted again and again | Their definitions stay in the segments, and a merge loads those of all its inputs | A merge takes at most 16 MiB of definitions, and a segment with an eighth of that is merged no further | `TestMergesLoadBoundedDefinitions` |
| Monthly readings | Each gap above 30 days ended a rollup chunk, and the writer keeps every chunk's descriptor | A gap of up to 400 days ends none if the series has had half of it before | `TestRegularGapsDoNotEndRollupChunks` |
| String fields that are long in turn | A reused block kept each column's longest text | A reset frees text buffers above 4 KiB | `TestReusedBlockKeepsNoTextOfEarlierBlocks` |

**Cost.** More segments in a shard with many deleted series, and an allocation per block for each column of long strings.

See also [deleted fields](deleted-fields-keep-memory.md), [markers](deletions-fill-series-memory.md) and [expired series](expired-series-hold-the-limit.md).
