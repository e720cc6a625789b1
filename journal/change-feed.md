# The change feed

An alarm service could not learn of late or corrected readings: an overheating that arrived after a radio outage never alerted.
[docs/changes.md](../docs/changes.md) has the result.

## Design

The first plan made a subscriber a follower without a vote, with entries pushed to it. What was built only repeats a linearizable query, "everything after index N".
It met the latency target by a factor of five, so pushing was not built. Polling reuses the fan-out, admission, memory budget and token scopes, and leaves one
comparison per batch in the write path: the memtable records where log indexes are not consecutive.

| Problem | Choice | Rejected |
|---|---|---|
| A replayed segment starts before the cursor. Repeating its deletion and then disconnecting loses a later write | Deletions have their own index in the cursor, and run ahead: all of a snapshot's deletions first, then only readings that they spare | Tombstones interleaved by segment. That needs an "index from which the state is whole" for rewritten segments, and resuming within a segment must repeat tombstones by source |
| A segment has up to 1 GiB, and replicas have different segments | The cursor also holds a source ID, and the least end of the segments from which the earlier sources came | Cursors only between segments |
| A flush between two rounds would repeat the whole memtable | The executor keeps a memtable for a second after a round has seen it, in spare memory | Retention in the store, which has no clock, and would cost without subscribers |
| A tombstone has only IDs, and the catalog forgets dropped series | Names from the definitions in the segments, read only after a drop | Names in the tombstone: a new format |
| A rebuild of the directory can move a deleted turbine to another shard. Its new readings could precede the old shard's deletion | A shard in a later directory epoch sends no readings until one more round has fetched all deletions. Found by reading; the first design had missed it | 410 after each rebuild |
| Floors rise at different moments on different shards | One event when the least floor rises | An event per shard, which removes readings that another shard still has. A deletion per series, which an archive could not tell from a real one |
| With `step`, an unbounded deletion has 213,000 days, and the files may no longer know which had data | The cursor keeps coarse time bounds of each shard | The current files' bounds, which can give fewer buckets |
| 410 must be a status, but shards answer in any order | Each request starts with a probe round without events | |
| The fan-out's retry of a half-delivered shard would repeat deletions after a newer cursor | It fails the round. The next one starts from the positions that have arrived | |

One unavailable shard stops a subscription that needs it, as it fails any read. Continuing the others would need a way to say which part of the feed is stalled.

## Measurements

Three nodes, the load generator and the subscriber shared four cores of a busy machine. The whole fleet overloaded those even without a subscriber,
so the runs have a third of it: `fleet` with 10,000 turbines, 40 shards and 333 dashboards, 1.39 M readings/s. `bench/feed` alternated periods of 13 s.

| Version | Server cores without; with a subscriber | p99 to the subscriber | The feed in a CPU profile |
|---|---|---|---|
| First | 0.86, 0.76, 0.79; 0.91, 0.83, 0.96 | 51, 48, 72 ms | 0.054 to 0.09 cores |
| Pages of 256 KiB in place of 64 KiB (reverted) | | | 0.07 and 0.09 cores; 13.1 in place of 14.5 bytes per reading |
| Selections updated by source | 0.84, 0.81, 0.76; 0.87, 0.77, 0.93 | 52, 42, 45 ms | 0.053 cores |

- The periods differ by more than the feed costs, so the profile is the better figure: about 7%.
- Searching a whole catalog after each new series took 0.015 to 0.034 cores, and takes 0.005 now. The guess had been that a fleet defines no series after its first seconds.
- Larger pages were expected to remove most of the bytes, as repeated field names. They removed a tenth. Source keys, which each row repeats, are the likely rest.
- `format=arrow` takes 0.24 cores, or 30%, and `json` 0.40. Arrow has 55 bytes per reading, since each fixed-width column takes its space also where it is null, and it decodes each value.
  A dense union would halve the bytes, but pandas does not convert one.

## Tests

The simulation does not contain the query layer, so `TestFeedGivesTheStoredState` plays its part, on real stores. Five faults were planted by hand: no names for dropped series,
no wait for the directory epoch, deleted rows sent, deletions repeated, and the wrong end of a resumed segment. The last survived at first, because the test's segments never merged.

## Idle subscriptions

One subscriber cost 2.8 cores on 300 idle nodes, since each round asks every node.

| Option | Verdict |
|---|---|
| Slower rounds | Costs latency |
| Leaders only wake the subscriber, and a round each second gives the cursor | Saves nine tenths at most |
| Heartbeats from the leader's status, without a read | Cheapest, but a deposed leader would confirm cursors for a second |
| Leaders poll their own index | Ten wake-ups a second on every node |
| **One stream per leader, which ends when a log grows, with a linearizable read every 700 ms** | Chosen. Equal requests share a stream, so further subscribers of a node add no message |

The streams are calls, because an exchange holds a buffer of 256 KiB at each end. A change of any watched shard still causes a whole round, since the floors need all reports.

| Four cores of a busy machine | Rounds | Waiting |
|---|---|---|
| 150 processes: cores added by one subscriber | 0.64, one run | 0.06; 0.31. The idle level itself varied from 1.49 to 1.65 |
| The same: its node, in percent of a core, of which 1 is idle | 12.4 | 1.9; 2.2 |
| The same: four writes a second apart, ms from the acknowledgment | 6 to 25 | 17 to 52 |
| 6 nodes, 50 sparse writes, three runs: median and worst ms from the request | 17 to 22; 29 to 51 | 5 to 6; 20, 28 and 112 |

A leader that is paused is now noticed after up to 950 ms, and only then does a round begin to search for its successor.
