# Deterministic simulation

The review and the scripts here are a model's work. Seeds belong to the commit at which they were found, and do not replay later.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Seed | A deleted WAL marker blocked appends for ever | The next append recreates it |
| Seed | A recovering replica awaited a removed voter for ever | It polls every peer that addresses it |
| Seeds 18, 35, 58 and 11 more of 600 | A segment cleaned by a later tombstone was installed and read early | Reads wait for that index |
| Review, and Spin | **Write loss.** A reboot cleared the peers' lineages, so a stale witness was accepted | Records survive; reports are checked |
| Review | **Write loss.** A late poll lowered a recorded lineage | Lineages only increase |
| Review | **Two leaders.** A learner held its promotion alone and collected a vote that a wiped voter then forgot | The poll awaits learners |
| Review | A candidate that installed a segment kept grants counted under another membership | The install ends the campaign |
| Review | A download in progress replaced the entries of a forced recovery; a resend searched from an index of the old epoch | Segments of another epoch are refused; the search restarts |
| Review | A kill between an install and its WAL record looked like a gap, and forced a recovery | Replay follows the replaced entries, then drops them |
| Review | An idle replica pinned WAL files after an install; a digest call for index 0 panicked | |
| Process test | **Write loss.** Two empty disks and a lagging replica continued without the operator | See below |
| Seed 117 | An old disk never learned of a successor added after its poll | A message for another ID repeats the poll |
| Seed 4706 | A cold start awaited a deleted replica: only the leader had persisted the removal's commit | An empty entry carries the notice to a majority first |
| Seed 10907 | A successor that was only in an uncommitted membership was never recreated | All live memberships are searched |
| Seeds 1238, 6641 | **Wrong answer.** The latest-reading cache applied a later retention floor to an older snapshot | The entry records its floor |
| Seed 64554 | A new replica dropped itself for its predecessor, on the word of one lagging and one empty voter | Dropped IDs and empty voters are not believed |
| Seed 68800 | The floor came from a learner that could not campaign, so nobody could be elected | A voter counts only if its own log says so |
| Seed 4055465, about 130,000 into a large run | **Doubled write.** A leader appended a proposal and restarted; its next process refused a duplicate of the frame, so the origin sent the part as new. TCP never duplicates a frame | A refusal by another process is not final |
| Seed 5178700 | The same cause as seed 4055465: a rejected write took effect | With that fix alone, the seed reports the write as unknown |
| Seed 5086456 | **Second group.** After a forced recovery, an emptied founder with an outdated map polled the other two. Their nodes, emptied too but in the placement again, recreated the founding IDs, and the three elected a first leader | A founding ID is recreated only if the node's map lists it |
| Seed 4020664 | In the simulation: a sync that was already waiting stayed stalled for 10 s after the faults had ended | Waiting jobs follow the stall's current end |
| Seed 5192718 | **Write loss.** Two of a former membership's three disks were old, and the third voter lagged behind the move | First a stated limit (below), then [fixed](removed-replicas.md) |
| Writing the membership model | **Write loss.** A removed, recovering replica lowered its floor in a repeated poll ([model-checking.md](model-checking.md)) | The floor keeps each reported commit position |
| Review | After a forced recovery in mid-catch-up, the survivor refused reads until its new log reached a discarded deletion's index | A leader that has applied all committed entries reads regardless |
| A drain during an export | Dropping a replica closed its segments under a running query, which then failed | The files stay until the last snapshot is released |
| Fuzzer design | A short command in the WAL would panic at apply; an undecodable membership was accepted | Both are decoding errors |

Seeds 10907, 64554 and 68800 are liveness failures that the day's own fixes exposed or caused. The recovery protocol's safety holes were found by
reading or by Spin, and none by a seed: each needs four or five faults in one order. That is why every rule also has a script.

## A million seeds

1,000,000 seeds at `2f2a908` gave 8 failures. To attribute them, four changes were applied to that commit one at a time, and all 8 seeds were replayed with each:
the three parts of `69afca0` (the founder rule, the skipped data loss, the end of stalls at `heal`) and a nil check. Each seed passes with exactly one of them.

| Seed | Failure | Trace | Passes with |
|---|---|---|---|
| 8120039 | **Write loss, not fixed.** A leader had 18 of 30 committed entries | Of {1, 2, 4}, 1 was removed; 1 and 2 returned on old disks; 4 lagged | The skipped loss |
| 5118095 | **Write loss, not fixed.** 13 of 24 | Of {1, 2, 5}, 2 was removed; 2 and 5 returned on old disks; 1 lagged | The skipped loss |
| 5139652 | **Write loss, not fixed.** 97 of 109 | Of {1, 3, 4}, 4 got an old disk just before its removal committed; 3 then lost its log; 1 lagged | The skipped loss |
| 4196094 | **Two leaders of term 7, not fixed** | Of {1, 2, 4}, 2 was emptied after its removal but before the map changed, and recreated its founding ID; 1 returned on an old disk; 4 lagged | The skipped loss |
| 7164937 | Nil dereference in `sendPoll` | After a forced recovery, a former member refused the only voter's lineage. The new recovery awaited nobody and ended at once, and `handleDistrust` then polled | The nil check |
| 4114254 | A move never ended | A new learner on node 1 rebooted and polled a lagging voter and an emptied one, which was already in term 3. Both named founder 1, so the learner dropped itself, and its tombstone blocked its recreation | The founder rule |
| 4020664, 4175865 | No commit within 10 s | A simulated disk stall outlasted `heal` | The end of stalls |

The first four pass only because the simulation no longer injects the second loss: the system still fails in those executions. They are the limit of seed 5192718
(below), and showed that its description was too narrow. The removed replica's disk may be empty, and the loss may precede the removal.

The founder rule fixes seed 4114254 only because the predecessor was a founder. By the code, any other predecessor still stalls the move; no seed has shown that, and
it is documented as a limit. Ignoring reports with an empty log, and not just those of term 0, would cover this trace but not an old disk, so it was not done.

With the nil check, seeds 1 to 10,000 pass.

The skipped loss was later restored and its cause [fixed](removed-replicas.md). A second million (seeds 10,000,000 to 10,999,999 at `58e15c9`), which also had the fault that restores former voters, peer reads and relays,
gave no failure. That is weaker evidence than it sounds: the write loss in a repeated poll was fixed before it, and no seed had shown it. Nor did these million show the [holes](model-checking.md#what-it-found-1) that Spin led to afterwards.

## Decisions

**Lineages increase.** A list of superseded lineages would also stop late polls, but only as far back as the list reaches. With an order, one
comparison does it. A wiped replica may draw too low a number; the refusal names the recorded one, which costs a round trip.

**The poll awaits learners.** Letting a promoted learner campaign only once its promotion commits deadlocks if it has the longest log. Passing
lineages along with votes covers votes but not acknowledgments. The cost: a reboot during a move also waits for the learner. It first made
replicas wait for the learner of a truncated entry, so reports now carry the commit position, which shows that such an entry is dead.

**A majority of empty disks.** A founder that never heard from a leader looks like a wiped one, so counting empty reports alone blocked groups
that had lost one disk (with the unanimity removed, seed 221 fails). A disk identity in the hard state would tell them apart, at the cost of a format change.
Instead the first election is unanimous; creation needed every founder anyway.

**Old disks of a former membership.** In seed 5192718, node 4 of {1, 3, 4} was cut off at index 2 while 5 replaced 1. Then 1 and 3 returned on disks from
before the move, 3 ended its poll with the reports of 1 and 4, and 4 led with 2 of 10 committed entries. The fault budget had taken 1 for rebuilt, because it
was no longer in the placement. The three states equal those after a reboot of 1 and 3 without a move, which must recover, so no rule within the group
can tell them apart. Two options were considered and not built. Requiring a fresh placement makes every shard's recovery wait for the metadata group, and leaves that
group itself exposed. Settling a removal only when all voters know of it blocks moves while a voter is down, and fails again after two moves. The fault model
now counts such a removed replica, and the simulation skips a loss only if it completes such a majority and all other voters of that membership lag.

That decision was later reversed, and the skip removed: see [removed-replicas.md](removed-replicas.md).

**Reads after a forced recovery.** Padding the log up to the discarded index could take billions of entries. An empty segment that jumps there needs a second install path. Marking a purge index
with its epoch fails, because merges keep only the greatest. A leader holds every committed entry, so for it the check can only fail after a forced recovery; it is now exempt. Its followers still wait.

**Events inside jobs.** Coroutines would deadlock on the store's mutexes. A disk operation instead runs the event loop recursively, and jobs that could
need a held lock wait. Only one job is suspended at a time.

## What made it stronger

- Snapshots held for up to a second found the cache bug; an immediate read cannot.
- With independent faults, the mutant without the witness's sequence number survived 1,237 seeds. A fault that isolates one voter and then takes
  away the other two's majority found it at seed 53, and the mutant without the incarnation moved from seed 982 to 65.
- Seeds reached former voters on old disks about 4 times in a million. A fault that restores them after a fixed delay applied 36 times in 3,000 seeds; one that waits for
  one or two removals applies 93 times, and finds the mutant without the placement rule at seed 1,435.
- Coverage showed that no install ever failed: a failing disk stopped the download first. Errors can now hit one kind of operation.
- 600 seeds cover 98% of the statements of `consensus`, 93% of `replica` without the engine, 85% of `store` and 80% of `wal`. Digests, queue limits and
  decoding errors are the main gaps.

## Speed

55 ms of CPU per seed at first; 27 ms after the extensions, on a loaded machine. Three changes went in together: arrays instead of a map in the model
(12% of the profile), a typed heap (7%) and a larger GC target.

## Mutants

At `58e15c9` there are 62, and seeds find 33, all within 1,322. One mutant had stopped matching the source and one had stopped compiling, unnoticed, so the default tests now check the text.

There were 54 at the first measurement. The random simulation finds 29, all within 606 seeds and 21 within 50. The others have only a script. Two of those were tried
with seeds: a report without a nonce survived 4,000, and an install that keeps a conflicting suffix took 2,755.

Wrong guesses: seven scripts passed with their rule removed, and had to be rewritten. Four mutants seemed to be found by seed 1238, which was the real cache
bug, so the runner now checks that the seed passes without the mutation. Restoring one witness twice failed seeds, but that is a memory
snapshot, which the fault model excludes.

At `f1f4ad5`, the first 1,000 seeds find "voter of a later term confirms a read" only at 723, and "recovery needs no placement" only at 878 and 908. So a model checked that no run can vary:

- Seeds 723 and 878 failed at the same simulated time in each of 100 runs, with `GOMAXPROCS` 1, 2, 8 and 32.
- 1,000 seeds and 60 directory seeds had equal counts in three processes with different `GOMAXPROCS` and `GOGC`. So had the traces of every tenth seed, and of all directory seeds.
- A scan with `go/types` listed the map iterations, goroutines, clocks and global random sources. Only a cache eviction could change a run, and the cache of 1 MiB had none in 2,500 seeds; it peaked at 0.9 MiB.
  A larger cache was tried and dropped: it changed seven seeds, probably by lifting the limits of windows and batch filters, which derive from its size.

## The largest runs

Seeds 30,000,000 to 31,007,999 at `c259c68` gave no failure, in 12 minutes on six machines of 8 cores. These are the counts of the second million, at `58e15c9`:

| Faults | Count | Paths and checks | Count |
|---|---|---|---|
| Kills; crashes inside a disk operation | 2,090,378; 827,599 | Acknowledged writes | 120,752,464 |
| Power losses of one node; of all | 1,084,725; 550,649 | Linearizable reads; follower reads | 16,436,581; 23,701,875 |
| Partitions; pauses | 6,036,389; 2,095,351 | Elections | 5,327,355 |
| Old disks; empty disks; stale witnesses | 1,465,274; 1,506,104; 478,583 | Segment installs; repairs | 6,589,119; 37,226 |
| Full, failing or stalled disks | 1,599,786 | Ended moves; cancellations | 1,162,376; 581,587 |
| Damaged files | 494,468 | Forced recoveries | 77,182 |
| Former voters restored after moves | 26,966 | Recognized duplicates | 21,031,813 |

## A doubled write through a relay

A million seeds passed on `58e15c9`. A second million, on other seeds after two unrelated changes, failed once: seed 30674597 at `a8ad3ad` appended a batch without an ID twice.
The original went through a relay in frame 1353. The relay failed, and the resend joined the direct frame to the leader, which had been open since before the original and had number 1350.
The leader drops an original only if a resend with a higher number has overtaken it, so it appended both. The switch of paths flushed both frames, except when it was due to a lost relay.
Now each attempt remembers its greatest frame number, and an older frame is sent before a resend can join it. One clean million had proved less than it seemed to.
