# Limiting and dropping series

**Problem.** A tag with a fresh value on each line killed three nodes of 3 GiB after 2.2 million lines, and again at each restart. `--series-limit` counts per shard,
so its default allowed 240 million series on a node, and a definition was never removed. A deletion also evaluated its selectors inside apply, under the mutex of all
replicas, once per shard and replica: 1,000 small regular expressions stopped all writes for 2.8 s.

## The limit

| Option | Why not, or why |
|---|---|
| A count per node | The cost of a series ranges from 4 bytes (one of 67 fields) to 200 (a source of its own) |
| An equal share of memory per shard | Safe for followers without a message, but 5 MB per shard at 3 GiB refuses one large farm on an almost empty node |
| **The catalogs' real size per node, checked by the leader** | Chosen. A follower cannot refuse a committed entry, so a node past half of its limit tells its leaders what it has left |

Unapplied entries reserve an estimate. Far from the limit it is 48 times the batch's size, which needs no lookup. A first version let those estimates take
half of whatever was free, and could have refused real series during a burst of creation. A refusal is a 400, which clients discard, so a line now
waits if only reservations, or series that are being freed, are in its way.

## A smaller catalog

A cluster that an earlier release filled must start before anything can be deleted, so the same definitions must take far less memory than they did.
The postings by field name were also the log of definitions, at 16 bytes per series. Now the memtable lists what it defined, postings hold runs of consecutive
sources, and sources with equal fields share one list of names. Definitions are decoded as a stream. Options not built: a trie of layouts (see [catalog.md](catalog.md)).

## Dropping

A deletion drops the series that have no data outside its range. IDs are never reused, so they become sparse, and a name that returns gets a new one.

| Question | Choice | Rejected |
|---|---|---|
| Who evaluates selectors | The leader, in a background job. The log holds ID ranges | Every replica, off the mutex: apply would still wait for a cost that the client controls, also at each replay |
| Series defined during that job | A second pass over the changed sources, while named rows wait for one commit | Ignoring them: a write could then survive a deletion that removed a later write of the same shard |
| Cached IDs on other nodes | The leader refuses a row with a dropped ID. The receiving node restores the names from its cache, resends, and starts an empty cache | A new shard epoch: every request in flight on the shard would get a 503. Keeping the text until the commit: seven times the memory of each request |
| Memory | A drop is an immutable set over the shared index, so snapshots keep their view. The next flush copies the live definitions | Copying inside apply: seconds under the mutex |
| Start | All drops are read first, and their definitions are skipped | Removing definitions from files: a follower that installs such a file and then applies entries from before the drop would assign other IDs |

**Wrong guess.** I assumed that a snapshot could share the index unchanged after a drop, as it does for later definitions. The property test found an old snapshot that
listed a source twice, under its old and its new ID. Beyond the 128th field, a lookup by name would have missed the old readings. A catalog now fixes its sources when it is superseded.

**Left.** Dropped definitions stay in segment files, at about 2 bytes per series plus the key, and a start still parses them. Series whose readings have all expired are not dropped.

## Measured

Three nodes with `--memory-limit 3GiB` and 30,000 turbines, on a machine with a load of about 100. One run each. A line has 67 fields.

| | Before | After |
|---|---|---|
| Lines with a fresh tag value | 3.5 GiB resident after about 2.2 million | Refused after 805,000, at 1.1 GiB. No write of a known series failed |
| Start on the data that the earlier release left | | 16 s, at a peak of 2.1 to 2.9 GiB. After the deletion: 24 MB of series, and a start in 4 s at 0.4 GiB |
| Slowest write during a deletion with 1,000 regular expressions | 3.4 s | 0.27 s |
| The same with one of 10 KB | 7.2 s and 503s; the deletion failed | 0.07 s; it took 7.9 s, its count included |

Markers of the directory were at first defined without the catalog's mutex, so a compaction could have lost one. Reading the code found that; `TestDefinitionsSurviveConcurrentCompactions` now covers it.
