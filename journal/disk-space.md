# Every disk write reserves its space

**Problem.** The [reserve](bugs/writes-fill-disks-completely.md) was one comparison, which leaders applied to batches. [Rollups](bugs/rollups-exceed-the-disk-reserve.md), followers and downloads ignored it,
so writes alone could leave a disk that no command freed. Another program could take it too.

**Design.** One `diskspace.Allocator` per node measures the volume, and subtracts what running jobs have reserved and not yet written. Each [priority](../docs/reference/retention.md#full-disks) must leave a headroom for those above it.

| Choice | Reason |
|---|---|
| Batches and flushes do not call the allocator | A standing demand reserves for them, and a poll turns it into a level that heartbeats carry. A write reads that level |
| Rollups and rewrites reserve as they grow | Their size is unknown, and a rewrite's upper bound, its input, would refuse the deletion of a whole large segment. One job per priority may grow within the reserve, or all could fail together |
| Final rollups get only half of the space for a rewrite | They stay, and can be larger than the readings. With all of it, a floor could block the deletion that would help |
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

**What remains.** A paused follower that needs segments does not help its shard commit. Letting those downloads into the reserve would help only while it lags by less than that, and otherwise cost it the reserve at every restart of a peer.
Whether a deletion of part of a segment fits depends on its remainder. Temporary files of queries, a restore, and the copies that a forced recovery
quarantines reserve nothing.
