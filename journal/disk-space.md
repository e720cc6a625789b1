# Every disk write reserves its space

**Problem.** The [reserve](bugs/writes-fill-disks-completely.md) was one comparison, which leaders applied to batches. [Rollups](bugs/rollups-exceed-the-disk-reserve.md), followers and downloads ignored it,
so writes alone could leave a disk that no command freed. Another program could take it too.

**Design.** One `diskspace.Allocator` per node measures the volume, and subtracts what running jobs have reserved and not yet written. Each [priority](../docs/reference/retention.md#full-disks) must leave a headroom for those above it.

| Choice | Reason |
|---|---|
| Batches and flushes do not call the allocator | A standing demand reserves for them, and a poll turns it into a level that heartbeats carry. A write reads that level, and [a count of the bytes logged since](#batches-reserve-their-space) |
| Rollups and rewrites reserve as they grow | Their size is unknown, and a rewrite's upper bound, its input, would refuse the deletion of a whole large segment. One job per priority may grow within the reserve, or all could fail together |
| Final rollups get only half of the space for a rewrite, [with one exception](#a-floor-after-batches-have-used-the-margin) | They stay, and can be larger than the readings. With all of it, a floor could block the deletion that would help |
| A floor on a full disk invalidates the pending days | It otherwise waits for an update of the derived rollups, which frees nothing |
| A follower is paused at a second, lower level | With one level, the first of three equal disks would lag just before the shard stops anyway |
| Only batches are withheld, and only while commits go on | A follower that is current still gets the deletion. No rule for votes or commits changes |
| A replica that cannot catch up fetches the leader's smaller segments | That is an ordinary repair. Dropping and rebuilding it would leave two copies for hours, and repeat for ever on a disk that is too small |
| The ballast shrinks by one write, after that write has failed | Releasing it whole would give it to the other program. Writing into preallocated files would need a pool for each kind of file |
| The ballast omits the space for a rewrite | That is up to 1 GiB per node at rest. The deletion of a whole segment fits without it, and frees more |

The former rule that a volume with under 64 KiB free has no reserve is gone. A file system that reports no blocks at all counts as unmeasured, and its write errors decide.

**Result.** Three processes with 120 shards on tmpfs of 160, 192 and 192 MiB, one run each: writes until refusal, a readings floor, and a deletion of everything.

| Free KiB | Before (744f465) | First version |
|---|---|---|
| 30 s after the floor | 0, 21,352, 21,368 | 8, 17,420, 17,396, besides the ballast |
| 32 s after the deletion | 0, 98,032, 98,052; `degraded` | 65,028, 92,988, 92,972; `healthy` |

Both took 13.0 million readings. The floor freed nothing in either, at 10 readings per bucket. That run also showed a ballast of twice its demand on a full disk; it now keeps no surplus there.

A second run left the small node full: a paused follower gets no seal, so its memtables kept their reservation, and no rewrite fitted. It now flushes them by itself.
That was not enough: one batch of that run exceeds the margin of so small a disk, and over half of the disk was the write-ahead log. An exhausted node now also deletes that log's spare files.
The status also took a disk for failed whose last free MiB was in the ballast, which failed `TestRemovalsFreeADiskThatWritesHaveFilled` once.

With that alone, the small node filled completely in two of two runs. By reading: it resumed as soon as it had any room, and received the leaders' backlog faster than its next heartbeat could stop it.
It now resumes only with its whole reserve, and the margin of a node with peers is at least four windows, 96 MiB, or half of its data. Both of two runs then ended `healthy`, with at least 30 MiB free at every sample.
Those tiny disks now take 10.3 instead of 13.0 million readings; from 3 GiB of data the margin is unchanged. The simulation had missed all this, because its writes are slow.

A burst of 9 MB/s overran the margin of a 24 MiB disk, so that one shard's flush did not fit. Its reservation then refused the rewrite that would have freed 6 MiB of another shard, for good.
A rewrite now ignores that reservation while a flush keeps failing (`TestDeletionFreesADiskOnWhichAFlushDoesNotFit`). Ignoring it always would let a rewrite fail flushes that fit.

**Cost.** Server CPU seconds for 14 s at 2 million readings/s, alternately, on shared cores: 6.39, 5.93, 8.31 and 6.51 without, and 7.68, 5.81, 7.04 and 7.35 with it. The noise exceeds any difference.
In a profile at 4 million readings/s, the poll had 1 of 288 samples, and the wrappers around the system calls none. The ballast had 63 MiB there. Merges stop earlier than before, at the reserve.

**Simulation.** 400 seeds of `TestCommandsFreeDisksThatWritesHaveFilled` pass, and three mutants fail it. The mutant without the smaller segments at first survived 400 seeds: the leader merged
the emptied segments into one, whose download frees space by itself. Half of the seeds now never merge.

## Tiering on small disks

`TestTieringLetsSmallDisksTakeTenTimesTheirSize` failed once in CI, and in 2 of 5 concurrent runs on 4 cores, with "turbine 0 has 41920 readings, expected 41952".
The log was full of `ENOSPC`, so the first guess was a starved disk, and the second a lost batch. Both were wrong. The harness took a replica for caught up once it *had* the last entry, and a follower
applies that only with the next commit notice, up to 100 ms later. On ample disks, a follower read right after that check was stale in 24 of 39 samples, and current soon after each.
The check now waits for the applied index to reach the end of the leader's log.

The log did show real faults:

| Fault | Change |
|---|---|
| A stub's install shared the 1 s retry delay of the refused rollup update, and each of its three jobs waited for a poll | A fetched stub cancels that delay, and each job starts the next |
| A node at its reserve handed over the metadata group, which has no batches, and got it back as soon as it had one spare byte | That group stays. Shards return after 3 s with room |
| Each handover canceled the upload that would have freed the space | It waits for the upload, unless the disk is exhausted |
| A new leader took all disks for ample until its first heartbeat, and dropped the response of a follower that had just rejected an append | A follower without room reports that at the first append, and the level counts in any epoch |
| The write-ahead log took up to 20 of 48 MiB, in spare files and behind the metadata group's few entries | Both are released at the reserve, not at exhaustion |
| A paused follower probed 8 of its leader's segments per second for smaller ones, starting with about 100 stubs | It skips its stubs |

| Version | Runs (concurrent) | Seconds | Last term of the metadata group | Downloads that lacked space | Least free KiB, sampled each second |
|---|---|---|---|---|---|
| 456b300 | 5 (5) | 257 to 312 | 88 to 195 | 18 to 49 | 264 |
| Without the changes for the first append and the probes | 3 (3) | 137 to 154 | 5 | 0 to 67 | 1,564 |
| With that for the probes | 3 (3) | 141 to 155 | 5 | 0 to 2 | 5,976 |
| All changes | 15 (5) | 190 to 249 | 5 or 6 | 0 or 1 | 6,304 |

The machine was shared and the concurrency differs, so the durations are only indicative. The changes of the second row were not measured one by one.
A heartbeat at each election was tried in place of the follower's report. It changes the messages of every cluster, and three scripted simulations failed with it, two of them without progress for a minute. Those were not analyzed.

## A floor after batches have used the margin

`TestRemovalsFreeADiskThatWritesHaveFilled/retention` failed once in CI, with 376 KB free, and in none of 96 runs alone. Final rollups had the headroom of a catch-up: half of the rewrite and of the margin.
But batches may use the whole margin, which leaves only the rewrite. Wherever the margin is the larger of the two, the rollups then had no space at all. In that test, they are about 400 and 250 KB.
The simulation had missed it, presumably because its writes are too slow to use the margin.

| Change | Reason | Test that fails without it |
|---|---|---|
| Final rollups have their own priority, which leaves half of the rewrite and no margin | Batches have stopped by then | `TestFloorWithinASegmentFreesSpaceAfterBatchesHaveUsedTheMargin` |
| Final rollups that empty whole segments have the priority of a rewrite | Batches can exceed the margin. Such a file frees more than it takes | `TestRemovalsOfWholeSegmentsNeedOnlyTheSpaceForControl` |
| Those get at most half of the segments' size, and half of the spare bytes | Rollups of sparse readings would take the space of a deletion | `TestFinalRollupsLargerThanTheirReadingsLeaveTheSpaceForADeletion` |
| `status` calls a disk full only once it has no more than the space for control and flushes | A slightly larger overshoot made it say that deletions cannot help, with up to 991 KB free beside the ballast | `TestDiskWithSpaceBeyondControlAndFlushesIsNotReportedAsFull` |

A poll every 100 instead of 25 ms reproduces both failures in the system test:

| Version | Runs | Retention freed nothing | Wrong status |
|---|---|---|---|
| Before | 8 | 2 | 3 |
| With the first three changes | 8 | 0 | 3 |
| With all | 16 | 0 | 0 |

The runs of a row were concurrent on four shared cores, so the last row wrote more slowly.

Past the margin, a floor still frees nothing if it lies within every segment, if series are kept, or if the rollups exceed those limits.

One append to the write-ahead log has failed with `ENOSPC` in such a test. Appends reserve nothing, and fail only once the ballast is gone too. At that test's rate, that takes a few tenths of a second without a poll,
which a descheduled thread can cause. This is an explanation by reading, and was not reproduced. Counting the bytes of batches since the last poll [now bounds it](#batches-reserve-their-space).

## A paused follower beside a dead one

Its shard committed nothing, not even a deletion. Letting every urgent download into the reserve would cost the follower that reserve at each restart of a peer, and help only while the lag fits.
So it first adds up the segments that it lacks, and uses the reserve only if all of them fit into half of its free space.

**What remains.** A larger lag still blocks the shard: a commit needs two copies of the log, and that disk cannot hold one.
Whether a deletion of part of a segment fits depends on its remainder. The copies that a forced recovery quarantines reserve nothing.

Two ways past a larger lag were considered, and not built:

| Option | Why not |
|---|---|
| The follower installs segments without their readings, as if damaged, and then votes and acknowledges | It would count as a copy of data that only the leader has. A move or an election could then give up the last intact one |
| The leader rewrites its segments with the uncommitted deletion, and the follower's install of all of them commits it | It seems safe, but needs a second version of the shard on the leader and an atomic install of many files. A partial install would lose readings if the deletion never committed |

## Batches reserve their space

**Problem.** The margin was a guess of what arrives between two measurements. Eight batches of 12 MiB exceed it, and [the flush then never fitted](bugs/deletion-waits-behind-a-flush.md).

**Rule.** An entry is appended or sent only where its space is known to exist.

| Choice | Reason |
|---|---|
| A node subtracts twice the bytes of its log frames from the last measurement, until a measurement has seen both the frame and its memtable | The Host already counts those bytes under its mutex. A call of the allocator would cost a lock and a `statfs` |
| Heartbeat responses carry a credit: that space, divided by the number of nodes that lead its shards | A leader's own check does not protect smaller followers. A share per shard would refuse a batch of 16 MiB with 4 GiB free at 120 shards |
| A credit above 128 MiB is stated as none | The write path of a cluster with ample disks then does one division and a few comparisons per batch |
| The leader withholds what a follower's credit does not cover | A follower that dropped such entries itself would block a deletion behind a batch that was accepted just before another program filled its disk |
| A refused batch does not lower the node's level | One client that retries a large batch would otherwise stop all small ones |
| A paused follower resumes after 300 ms without a commit only if no majority without it is receiving; otherwise after 20 times that | See below |

The first version passed the scripts for a single node and the new tests, and still filled two of three disks in one of four runs on real processes. A trace of later runs showed that the leader resumed paused
followers, both at once, whenever the commit of a large batch took over 300 ms. The tests had missed it, because their syncs take no time.

**Result.** Three processes on ext4 loop disks, 6 shards, 8 clients that write incompressible batches until all get 503; then a read, a backup, a deletion of three quarters, and a write.

| Disks, MiB | Batch, MiB | Least free MiB beside the ballast, before (one run) | After (two to four runs) |
|---|---|---|---|
| 512, 128, 128 | 12 | 2.6 on both small disks | 21.6 |
| 128, 128, 128 | 12 before, 3 after | 2.6 on all | 15.7 |

All of eight runs of the final rule ended `healthy`. In four later ones, one on five nodes, the read, the backup, the deletion and the write succeeded too.
But in one of those, with disks of 512, 128 and 128 MiB, a disk briefly had only 2.8 MiB beside its ballast, for a reason that was not found. In another, a disk of 96 MiB beside two of 400 still left the cluster `degraded` 12 s after the deletion.

**Cost.** Large batches stop earlier: disks of 128 MiB took 24 to 60 instead of 72 MiB in batches of 12 MiB.
Thousands of readings per server CPU second on three nodes, alternately, beside other work. No write got 503, and the noise is as large as the differences:

| Load | Before | After |
|---|---|---|
| 70,000 readings/s, ample disks | 479, 586, 534 | 520, 580, 556 |
| 1 million readings/s on a shared tmpfs of 760 MiB, so that all credits are limited | 2,857, 2,406, 2,396 | 2,628, 2,496, 2,322 |

**What remains.** A node's own leaders take their share anew for each batch, so
they and its peers together can exceed its space for one heartbeat, by two thirds on three nodes. The other half of the margin must cover that. A segment is assumed to be no larger than its memtable.

## A follower drops the batches that it cannot flush

**Problem.** Leaders accept batches for an ample follower until they notice its failure. The other follower then received all of them, whatever its credit, and [filled its disk](bugs/burst-beside-a-dead-node.md).

**Rule.** A follower ends an append before the first batch for which it lacks twice the size, beyond the space of its flushes and of half of control. For the protocol, the append was only shorter.

| Choice | Reason |
|---|---|
| The follower decides | Only it knows what all leaders have sent. A second credit would need a field, and a share for each leader that one large batch exceeds |
| It states level 3 for that replica while the batch does not fit | The leader would otherwise send the batch again with each heartbeat |
| If no majority can store the batch even with its failed voters, the leader makes a follower without it campaign | Waiting then [ends only with a deletion](bugs/dropped-batch-blocked-deletions.md), which is behind that batch. Sending it anyway [filled disks](bugs/override-of-the-disk-limit-filled-a-disk.md). A waiting deletion cannot be the trigger: it is proposed only once earlier writes are applied |
| Unapplied entries count | A measurement sees their log frames, but no memtable yet |
| Up to 64 KiB of batches in an append always pass, as does the metadata group | A small batch that was accepted just before another program filled the disk must not block a deletion |

**Result.** Three processes on ext4 loop disks, of which one has 64 or 128 MiB and the others twice that; 12 shards, 12 clients with batches of 1 to 8 MB, a kill of a large node, its restart, and a deletion of everything.
Before, 8 of 9 runs with 4 or 8 MB ended with 0 bytes free and a flush that failed each second. After, all of 10 runs ended `healthy`, without a failed flush.

**Cost.** One division per received append, which was not timed. A shard whose next batch does not fit on the only remaining follower commits nothing until the failed node returns or space is freed, not even a deletion.
If its leader is new, it serves no leader reads either. Before, such a batch could still commit if it fitted into the log alone.

**What remains.** Appends of up to 64 KiB are not limited, nor is any before format version 7. In a group of two voters, no follower can win without the leader, so a dropped batch waits for space.
