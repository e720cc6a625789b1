# Rollup files

## Problem

With rollups inside segments, a year of a full shard is 2,000 files. On one real shard, two days took 5.5 ms for a sensor, 130 to 150 ms for a turbine, 0.6 s for the shard's mean and 2.9 s for its energy.
Energy read every reading, and was impossible once they had expired. Three mechanisms overlapped: those tables, the retention archive, and the result cache.

## Options

| Question | Option | Verdict |
|---|---|---|
| How files divide time | Fixed periods per level, with patches | Not built. Every day that a wrong clock or a sparse shard touches becomes three files, and a backfill writes one patch per period |
| | Partitions that split by size | Not built. A peer's file must then clip local ones |
| | **Log order with size tiers, like segments; only final files have exact days** | Chosen. Live data ends up divided by time. A backfill by turbine is divided by turbine, which also costs a series few reads |
| What is exact | An index per file and bucket | Not built |
| | **One index per store; later layers make their buckets stale; tombstones apply to older files** | Chosen. An update covers the next segments, so an upgrade is only a long backlog |
| The only copy | All three levels | Rejected: a file of days would mix expired and retained ones, and differ between replicas |
| | **10-minute records alone; hours and days are always derived** | Chosen. Final files are written through the ordinary read path, so they are right whatever state the derived ones are in |
| The reading on a bucket's edge | Extra fields | Rejected |
| | **A record of its own** | Chosen. PromQL's windows then need no special case |
| A gap above `max_gap` | Refuse once the readings have expired | One outage of 3 minutes would refuse a year with `max_gap=1m` |
| | **A new 10-minute record after any gap over a minute** | Chosen. It adds about 2% of records on `fleet`, by estimate |
| Slow sensors | Every level for every series | Rejected by estimate: 10-minute data would take 15 bytes per reading instead of 2 |
| | **A day's record says which finer levels exist** | Chosen, from 48 rows per bucket. A query by hour on slower data reads segments |
| Directions | Only declared ones | A default that silently loses wind directions is wrong, so names with `dir`, `yaw`, `heading` or `azimuth` always count |
| Encoding | The block codec, ten columns | Not measured for this use: an update writes 1 to 6 records per series, and edge records would break its runs |
| | **Varint streams that a query skips** | Chosen. Long chunks [later became columns](rollup-columns.md) |

Updates are cheapest on whole merged segments. One that ends within a later merge's inputs would have all its buckets made stale again, so such a merge runs an update first.

## Bytes

Three real days of 250 `fleet` turbines: 8.9 billion readings, 8,216 MB of segments. Each row rebuilt all rollups once.

| | MB | Of the segments |
|---|---|---|
| First version | 596 | 7.3% |
| M2 and the integrals as steps from a prediction | 491 | 6.0% |
| A new day computes only its touched buckets | 322 | 3.9% |

The wrong guess was that records were too large. A count by stream showed 35 bytes per record, which explained only 60% of the files. The rest was duplicates: with a backlog, the first update of a day computed all of it,
and each later one repeated its part. The same change took the rebuild from 241 to 138 CPU seconds.

| Bytes per record | Times, count | Sum | Four readings | M2 | Gap, integrals | Directions |
|---|---|---|---|---|---|---|
| Decimals, clock jitter in ms | 5.7 | 3.8 | 6.4 | 4.3 | 7.4 | 0.6 |
| float32, the same | 7.5 | 7.6 | 13.3 | 8.4 | 12.1 | 0.9 |

Other profiles pay more. `BenchmarkWritePath -seals 80`, one run, bytes per reading before and after: `tidy` 0.361 and 0.378, over two hours in which the records of days and hours weigh too much; `history` 0.767 and 0.907.

## CPU

`BenchmarkWritePath/fleet -seals 170`, three runs of each side by side on a loaded machine, in ns per reading and replica:

| | Before | After |
|---|---|---|
| First merge | 21.9, 19.9, 20.2 | 17.7, 16.8, 17.8 |
| Rollups | | 12.8, 11.1, 12.2 |

Three replicas spend 36 ns, or 26 ns net. That is 5% (3.7% net) of the main job at 1.4 million readings per CPU second, and **would be 9% at the target of 2.5 million, which misses the budget of 5%.** `tidy` takes 5.6 ns.

| Share of the profile | |
|---|---|
| 37% | Reading and decoding blocks, over half of it presence sets and selecting timestamps |
| 32% | Summaries, integrals and directions. This is the floor: 3.5 ns |
| 20% | Encoding, and merging rollup files |

Reaching the floor needs records from a merge's decoded blocks. It was not built: a first merge spans 16 minutes and late packets reach back 4 or more, so hardly a bucket is complete in it, and the second comes after 4 hours.
Updating every 64 minutes instead of 32 cut the bytes written by 35%, and the CPU by no more than the noise.

## Layout

One turbine's sensors and one sensor's turbines pull in opposite directions. The daily files of the year below were rewritten in three orders. Cold ms, three alternating runs:

| Chunks ordered by | A turbine | One sensor of the shard | Writer's memory |
|---|---|---|---|
| Source | 30, 25, 26 | 234, 168, 229 | None |
| **Field name, in tiles of 8 MiB** | 101, 58, 68 | 117, 129, 162 | 8 MiB |
| Field name, whole file | 87, 67, 91 | 96, 111, 113 | Up to 128 MiB |

Warm, all three are within the noise. The turbine has slack and the fleet has none, so names win; tiles bound the memory. `SharedOptions.RollupTileBytes` selects any of them.

The kernel's readahead (8 MiB here) fetched 54 MB for the shard's sensor, and 11 MB without it, at the same latency. For a farm's months it fetched 140 MB instead of 20, but took 231 to 559 ms instead of 435 to 686.
So only daily files turn it off.

## Loading in the background

Cold queries waited for one small read after the other. Hourly files now turn the kernel's readahead off too. Once reads are consecutive, the reader asks the kernel for the next 256 KiB,
and for a source with several selected fields it asks for all their chunks at once. 100 days of the `shard` profile, cold ms, three alternating runs on a disk that other loads shared:

| | Before | 256 KiB ahead | MB from disk |
|---|---|---|---|
| Energy of 100 turbines by local month | 151, 173, 204 | 109, 172, 144 | 31 to 18 |
| Their mean direction | 211, 165, 196 | 131, 126, 129 | 49 to 19 |
| The shard's mean by day | 180, 205, 235 | 106, 115, 127 | 26 to 15 |
| A turbine by local day | 412, 597, 437 | 463, 387, 478 | |

| In a later series, on a slower disk | Before | Also all selected chunks |
|---|---|---|
| A turbine by day | 210, 190, 365 | 33, 45, 50 |
| A turbine by local day | 1,666, 907, 1,013 | 176, 153, 454 |

Warm medians were within the noise, or a few ms higher.

A whole year, five cold runs while the host's load fell: energy took 316, 260, 242, 234 and 174 ms, and direction 279, 234, 194, 186 and 160. **Three of those ten still miss 250 ms.**
A turbine took 18 to 32 ms, and the shard's mean 122 to 217. The previous release cannot open that directory, so these have no paired baseline.

## A year

`bench/year.sh` loads the `shard` profile: 250 turbines with periods 1,200 times as long, in segments as much smaller. That gave 2,085 segments, and 108 rollup files of 10.8 GB. Real rates would give about 37 GB,
because most 10-minute records here hold one reading; daily files are 256 MB, about their real size. One node on 4 cores beside full-rate ingest, first queries, three runs, on a machine and a disk that other loads shared.

| ms | Cold | Warm, median of 9 | Worst warm | KiB read | Files | VictoriaMetrics 1.79, warm |
|---|---|---|---|---|---|---|
| A sensor by day | 7, 6, 7 | 2.4, 2.2, 2.3 | 7 | 40 | 9 to 11 | |
| The same, PromQL | 6, 6, 7 | 2.1, 2.1, 2.3 | 3 | 54 | 10 to 12 | 8.7, 11.0, 12.4 |
| A turbine by day | 75, 98, 69 | 13, 28, 18 | 37 | 1,880 | 6 to 12 | |
| The same, PromQL | 57, 81, 69 | 14, 13, 15 | 18 | 1,880 | 11 to 12 | 105, 106, 117 |
| The shard's mean by day | 138, 348, 149 | 25, 31, 25 | 57 | 13,400 | 11 to 12 | |
| The same, PromQL | 161, 152, 142 | 33, 40, 42 | 47 | 13,400 | 11 to 12 | 252, 239, 262 |
| The same from `now-364d` | 206, 227, 237 | 33, 34, 41 | 46 | 17,200 | 13 to 14 | |
| Energy of 100 turbines by local month | 222, 297, 206 | 71, 79, 75 | 84 | 21,600 | 25 to 26 | |
| Their mean direction | 220, 292, 224 | 36, 40, 43 | 61 | 24,700 | 25 to 26 | |

The files include the small segments of the live data, which grew from run to run. VictoriaMetrics took 1.1 to 2.4 s cold. Its cost grows with the readings, of which this data has 1/1,200, and ours does not.

**The scaled year flatters the newest hour and off-grid edges,** which need real readings. Three days at the real rates, one run each, warm and cold ms:

| | All in rollups | The last 55 minutes not yet | From `now-2d` as well |
|---|---|---|---|
| A sensor | 2.3; 3 | 1.8; 5 | |
| A turbine | 4.0; 28 | 5.9; 36 | |
| The shard's mean | 4.5; 8 | 45; 99 | 85; 324 |
| Energy of 100 turbines | 8.5; 31 | 20; 142 | |

So a real shard's mean for a year takes about 25 ms plus up to 40 ms for the newest hour. **Extrapolated to 120 shards that is 3 to 8 CPU seconds,** or 0.5 to 1.3 s on three nodes with two cores each for heavy queries.
Cold, each node would read 40 shards at 150 ms each, which needs three reads in flight to stay within 2 s. Neither was run. A farm's cold months miss 250 ms in one run of three: they are 1,200 dependent reads, and nothing prefetches them.

## The result cache stays

Repeated, the shard's mean takes 1.6 ms instead of 31, and a turbine 12.5 instead of 20. The dashboards repeat these queries.

## Tests

Of 11 faults planted in the store, the tests caught 6 at first. Directed tests now catch 4 more: no marker for a bucket whose numbers became strings, no update after a deletion within a bucket,
reading a peer's final file before its index, and keeping rollups whose segments were lost. The last one omits the directory sync before the manifest's rename, which the crashable file system did not expose.
Seed 5013 of the property test then found a loss. Jobs list series from the catalog, and must see those that an unflushed deletion has dropped, so they used the catalog from before a memtable's first drop.
A repair can make the segments end within that memtable, after the drop and after further definitions, whose series then got no rollups, not even final ones. Jobs now take the catalog from before the first drop that follows the segments. After that, 7,000 further seeds passed.

The simulation deadlocked at first, because it did not know that a job holds the manifest lock while it writes `ROLLUPS`.

Loading three days at 20 million readings per second showed that a backlog of merges starved the updates. They now take turns.

## Final files after a forced recovery

A replica in mid catch-up holds final files that are ahead of its log. A forced recovery reuses the indexes and series IDs of the lost entries, so a new series showed a lost one's rollups (a count of 3,457 for one reading), and deletions below the file's index did not hide its records.

| Option | |
|---|---|
| Move the files to quarantine | Segments that rely on them could no longer be queried below the floor, backed up or sent to a new replica |
| Rewrite them before the forced recovery | If the command then fails and the old leader returns, the replica lacks rollups for good, and nothing shows it |
| **Rewrite them when the new epoch's first entry is committed, and before it is applied** | A restart replays that entry, so no further durable state is needed |

Days that no kept segment relies on are dropped, because a new replica would not fetch them and would answer differently. No replica sends a final file that is ahead of its applied index.
For the days that remain, a kept series keeps what the lost entries wrote to it or deleted from it: the records cannot be separated.

A segment with a purged index ahead of the log has neither fault: it holds only the IDs of its own range, and tombstones apply from its last index on. It shares a third with final files:
the leader acknowledged writes between the kept log's floor and the higher floor of the received files, and hid them. It now refuses them as expired, and logs the floors again.

## Directions that are no longer declared

The suspicion was that rewriting a final file drops the sums of a series that is no longer declared. A test showed that it keeps them. The loss was one step earlier: each replica wrote its final files
with the declaration of that moment. One that lagged, or a new one whose segments still held the expired readings, omitted sums that its peers had.

| Option | |
|---|---|
| Sums for all series in all final files | 13 ns per reading and replica, and 16 bytes per record |
| Keep each removed selector with its floor | Unbounded, since no entry says that every replica has written those files |
| **Keep one timestamp: the floor at the last removal. New final files below it have sums for all series** | Chosen. A current replica has written those files already, so it pays nothing |

The timestamp is stored as a selector that matches nothing, so the format is unchanged. The property test now declares directions four times as often, and requires the sums for each day that expired under a declaration.
