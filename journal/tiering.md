# Tiering

A year of the fleet takes over 100 TB per copy, so disks set the machine count, and a lost replica takes an hour per TB. [docs/tiering.md](../docs/tiering.md) describes the result.
The design started from six rules and a model's list of counterexamples to their first draft. Each counterexample is now a script in `internal/simulation/tiering_scenarios_test.go`.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the list? | Each segment's info holds the listings of its log range, and the list is folded from them | A section of its own needs the same handling of damage as tombstones. Stubs alone are no list: a new leader may not have fetched one |
| When does a listing take effect? | Once it is in a segment. Every replica seals at it | At its apply, a stub could be ahead of the durable log, which blocks rollups and backups |
| What is a stub? | Copies of extents of the object, with the object's own info | A second format with its own directory: every reader of definitions, tombstones and batch IDs would have changed. Whole pages would cost 2 KiB per source |
| Who supplies it? | The object store. Peers send it only in a catch-up or repair | Only peers: the leader may die after the commit. The fetch also proves that the replica can read the object before it drops its copy |
| Does the list cover a prefix? | No, holes are allowed | The survivor of a forced recovery can hold a stub after local segments |
| Where is the location? | In each listing | In the cluster map only: a forced recovery of the map, or a new URL, would orphan objects |
| When does a partial object leave? | At a quarter of the disk's spare space per replica, or after a day | Only full segments: 120 shards on a small disk never fill one |

Two of the starting rules were replaced:

- **Final rollups stay local.** The rule had them uploaded before an exchange removes their readings. Instead, a replica installs the new stub only once it has them, from its own work or a peer,
  and the old object stays until every member has done so. Tiering them is still open, and matters for decades of rollups.
- **The survivor of a forced recovery adopts no published replacement.** A replacement may cover entries beyond the survivor's log, and cannot be cut. So no object is deleted while a member lacks its replacement.
  A survivor on a disk copy older than the grace period rebuilds its objects instead (below). The published lists, not a read of the cluster map, keep another history from deleting: a copy of the cluster on old disks has the same epoch, and a map of its own.

## What the simulation found

| Fault | Fix |
|---|---|
| A leader that had sealed outside the log never logged the seal after its listing, so followers kept their copies (seed 2239) | Applying a listing seals |
| The update before a stub's install met a damaged rollup file, and took the turn of the job that drops it (seed 1938) | It waits for that job |
| A member without the stub of a replaced object fetched it just before its deletion (seed 94) | A member must also have the replacing listing |

Found by reasoning: a follower that merges its last readings with the empty segments after them holds a segment that no object ever covers. With tiering on, trailing empty segments merge only with each other.

## What an independent test found

A second model tested the promises on real processes. Both losses below failed a new test in `test/lifecycle/tiering_old_disk_test.go` before their fix.

| Fault | Fix |
|---|---|
| A copy of the cluster with `--grace 1s` removed the original's published list as expired, and then its objects | A name holds the end of its writer's grace period, in place of its creation time. It keeps an object too, until a list has it. Publishing each change at once was tried first, and slowed `tiering run` on 60 shards past 90 s on a busy machine |
| The survivor of a forced recovery on an old disk had lost every object that was since rewritten. One deleted series rewrites all of them | It rebuilds the object from its stub and the blocks of the published replacement |
| A failing job had its turn again before any other, so a damaged published list stopped all uploads (8 of 26,000 seeds) | The next job starts right after a failure |
| Replicas without any rollups asked each other for final ones forever, which kept their copy of derived ones from giving up (1 of 26,000 seeds) | They ask only after that copy |
| `verify` passed a damaged object whose chunks were cached. A backup that met one failed with `unexpected EOF`, and `status` stayed healthy | `verify` first reads each object past the caches. A backup's read records the fault |
| A listed object that was lost before the leader had its stub kept the local segments, the only copy, from being uploaded again | Such a listing covers nothing |

Listing the replacement itself was rejected: after a merge it covers entries beyond the survivor's log, whose series IDs the survivor assigns anew. The stub has what is needed to cut it: each source's time range and fields.
Within one epoch nothing is rebuilt, because a rollback and a copy look alike, and a copy's deletions and writes would silently enter the original.
Lists have since gained what tells them apart, and what shows the differences: see [copies](bugs/copy-of-cluster-deletes-objects.md), [old disks](bugs/old-disks-and-replaced-objects.md) and [all removals](object-removals.md).

With a grace period of 30 s, each run of `TestRandomFaults` with tiering deletes 18 to 31 objects. It deleted none before.

## Backup and restore

A backup adds each segment's stub and the derived rollups, 6% more. A restore installs those, and copies the objects under the new cluster's ID.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Do restored stubs name the backup's files? | No, copies | The cluster would serve sooner, but `--keep` could remove its only copy |
| How do the copies enter the list? | The leader logs them, as it does for the stubs that a forced recovery leaves unlisted | Rewriting the listings in all footers: a stub that is fetched again takes its footer from the object, which has the old ones |
| Where are the new term and membership? | In the listing | Only in the stub, for the same reason. The object cannot change without passing through a node |
| Who copies? | Each founder starts at another third, and skips what exists | One founder: the others would wait for a node that may be down |

In `TestBackupAndRestoreLeaveHistoryInTheObjectStore`, 2.1 MB of history cost 0.20 MB of transfers to back up. Three nodes restore it and answer daily aggregates after 0.45 MB, while 30% of the requests are throttled. Each of them had to download all of it before.

## Measurements

One node, one shard of 16 turbines at full rate for a day: 197 million readings, 137 MiB in 8 objects (`--scale-down 16`). SeaweedFS behind a proxy that adds 30 ms, a restart before each query, three runs each, on a busy machine.
Chunks were 128 KiB then.

| Query | Local | Tiered | Requests | Fetched |
|---|---|---|---|---|
| One sensor's raw day, as CSV | 50 to 52 ms | 110 to 124 ms | 9 | 6.3 MB |
| One turbine's raw day, 649 MB of CSV | 590 to 706 ms | 553 to 712 ms | 13 to 15 | 6.3 MB |
| One sensor of all turbines by minute | 62 to 65 ms | 708 to 777 ms | 145 to 147 | 141 MB |
| Counts by hour; means by day (one run) | | 16 ms; 7 ms | 0 | |
| Means of all series by hour | 31 to 35 ms | 122 ms | 4 | 0.9 MB |

- The upload took 8 to 9 s. The stubs have 0.9% of the objects' bytes, and the rollups 5.5%, so three replicas keep 19%.
- Whole blocks are fetched, so one sensor costs the bytes of its whole turbine. Column reads would take three round trips per block. Neither a year nor the write path has been measured.
- The last row reads objects although the counts do not. The likely cause is that a sum whose readings nearly cancel is computed again from them.

Thirty days of one turbine are in [the docs](../docs/tiering.md#measurements). They extrapolate to 18 s for a sensor's raw year, against 11 s from local disks, so column reads were not built.
They would still pay for many sensors over a long range, and for `verify`, which fetch a turbine's blocks again for each sensor once those exceed the cache.

The write path: `bench/run.sh 'sensorlog --shards 4 --scale-down 64 --seal-size 2MiB' --turbines 1000 --rate 1.5e6 --dashboards 33 --query-mix turbine-latest=2,farm-latest=1`, on three nodes of one core,
with `--after 20s` and SeaweedFS on the client's core. Three alternating runs of 32 s, on a machine with a load average of 150:

| Tiering | Thousand readings per CPU second | Write p99, ms |
|---|---|---|
| Off | 802, 702, 822 | 51, 50, 42 |
| On | 723, 746, 780 | 157, 52, 175 |
| On, with the store paused | 726, 822, 756 | 53, 138, 130 |

The means are 3% and 1% below those without tiering, well within the noise. The p99 is unexplained, and needs a quiet machine: a paused store uses no CPU, and its runs are as uneven.
With `--after 0s` and panels of the last hour, two runs cost 16%: each upload then forces a dense merge and a rollup update, and the panels read objects.

**Wrong guess: the shared cache would keep prefetched chunks until their use.** On nodes with 64 MiB, queries squeezed it below 1 MB. One node fetched 50 MB/s from 15 MB of objects, and the final checks of `TestRandomFaults` timed out.
Each reader now holds its own latest requests, and chunks are 32 KiB.

## The cost of `tiering run`

A run on minutes-old data took five times the CPU, mostly for rollups. The guess was that an update rewrites the whole day. It does not, but it costs each series about 6 µs and 165 bytes per replica, however few readings are new,
and each stub needs one before its install. The run [made a stub of every segment that became due while it lasted](bugs/tiering-run-follows-new-segments.md).

Three nodes on three cores, 2,000 turbines, 24 shards, `--seal-size 128KiB`, `--after 20s`; two runs in a row on each version, under a load that takes 0.26 cores:

| | Before | After |
|---|---|---|
| Seconds | 41.2, 35.6 | 5.1, 5.8 |
| Further CPU seconds | 93, 89 | 8.0, 7.6 |
| Objects | 195, 185 | 23, 24 |
| MB of rollups | 723, 693 | 67, 70 |

What remains is one flush, one merge and one update per shard, which is linear in the series and the readings. They run at once, so the CPU use still rises sevenfold for those seconds. With `--after 0s`, which never followed new segments,
that is 5 to 7 CPU seconds, half of them for the update.

| Option for the rest | Why not |
|---|---|
| Pace the run | Not built. Its jobs have the priority of maintenance already, and the command would take longer on idle cores |
| Install stubs without an update | The update would then download each object on every replica, and fail during an outage of the store |

## Final rollups: a design, not built

Final rollup files differ in shape between replicas, so they need a second replicated list, keyed by days. The leader would merge a run of them, upload the result and log it. The stub is the file's tail, with the chunk lists
and the directory. A deletion and the rollups floor become exchanges. The truncation after a forced recovery, the repair of markers, the collector, backup and restore each need the new kind. It was put off because the record format changed at the same time.
