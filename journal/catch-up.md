# Catch-up by segments against entries

docs/performance.md has the figures at 10 M/s and under caps. This records how they came about.

**The baseline is given every advantage.** `--catch-up entries` keeps the raw entries in the leader's memory, so it reads no disk, and uses the same binary rows and window.

**First result, 4.1 M/s of `tidy`, 60 s pause, one 8-vCPU machine each, one run:** segments were current after 3 s, having received 132 MiB of segments; entries after 7 s
and about 790 MiB more than the steady stream. `fleet` by segments: 4 s and 330 MiB. Nothing needed tuning for that: the download is paced by one byte budget and four slots.

**The gap is usually still in the leader's memtable,** since a shard seals about once a minute. Without a seal on demand most of the gap would travel as entries. The seal is logged, so it needs a
commit; the leader therefore asks for one only if the group can commit without the lagging follower, and falls back to entries after 2.4 s.

**Entries need more than the live rate to converge; segments need a fifth of it.** A `tidy` follower at 4.1 M/s writes about 15 MiB/s and receives 105 Mbit/s. Capped at 16 MiB/s or 120 Mbit/s, entries worked off 8% of the lag
in 75 s, which extrapolates to about 15 minutes. Caps below the live rate were run later; see below. Segments removed 93% of the lag in about 25 s. The tail is slow because a shard within a quarter of a seal
(2 MiB) of its leader goes back to entries, which then compete for the same cap. Choosing by the follower's measured rate instead of a fixed gap would shorten it; not tried.

**What went wrong:** in the first capped run the follower converged, took back its leadership, and brought the cluster down with it (slow-nodes.md).

**The follower's CPU cost is below the noise.** The measure subtracts the steady rate before the pause, and a returning node leads nothing for some seconds, so it can come out negative.

**The p99 during catch-up** was no better than with entries; [tail-latency.md](tail-latency.md) has the cause.

## Links slower than the live rate

One run per row: `tidy` at 4.1 M/s (110 Mbit/s of entries), a 30 s pause (1,330 thousand entries of lag), then the follower's link capped with `tc` in a network namespace. The machine was busy.

| Version | Cap | Lag after 10, 30 and 65 s, in thousands | Entries' share of the link in the first 30 s |
|---|---|---|---|
| 4 downloads | 50 Mbit/s | 1,245; 1,068; 678 (551 after 110 s) | 63% |
| Suspending entries | 50 Mbit/s | 1,177; 943; 735 | 60% |
| **12 downloads** | 50 Mbit/s | 1,120; 615; 535 | 45% |
| Suspending entries | 110 Mbit/s | 786; 89; 23 to 186 later on | |
| **12 downloads** | 110 Mbit/s | 311; 247; about 260 later on | |

**Below the live rate no mode reaches zero lag; segments bound it.** A shard goes back to entries after each install, falls behind, and is sealed again at a gap of 2 MiB. The plateau, about 14 s of data, follows from that gap.
A smaller gap would cut every replica's segments smaller for the sake of one slow follower.

**Entries that a segment replaces later took most of the link,** because TCP shares it by connection and a download waits for a round trip per chunk. Twelve downloads reach the plateau in 35 s instead of over 100 s.

**Failed: suspending entries** (commit a56996a). The leader stopped sending to a follower that stayed 1.2 s behind without gaining, and sealed at a gap that doubled from 256 KiB. At 50 Mbit/s it changed little: by the
time a shard is judged slow, its whole window is queued. It did lower the plateau at the live rate, but the lag also rose at times without a saturated link, apparently when the follower lacked CPU. A decision per peer instead of per shard was not built.

## The latency peak at the end of a catch-up

With farms on few shards, `fleet` at 10 M/s was current 3.2 s after a 48 s pause, but one or two seconds at the end had a p99 of 100 to 280 ms, against 40 to 50 before. Entries had no such peak.

**Wrong guess:** the leaders' flushes, which run in the seconds before it. Timing each append showed the release of WAL files instead. The seals on demand free the whole log within seconds, and the files
beyond the eight spare ones were removed inside `Append`: 26 to 59 ms per release, on both leaders at once, on ext4 with `discard`. A log now keeps up to 24 spare files, which is its usual size, so it takes no more space than at its peak.

Three nodes with three cores each on one machine and disk, `ABSENCE=pause:48 BEFORE=20 AFTER=18 bench/catch-up.sh`, not alternated:

| | p99 before; during; worst second after the return, in ms |
|---|---|
| 8 spare files, `fleet` twice and `tidy` | 52, 91, 202; 39, 61, 184; 44, 47, 279 |
| 24 spare files, `fleet` twice | 37, 39, 45; 38, 35, 40 |

**CPU.** The rate before the pause includes the warm-up, and subtracting it gave negative costs. So the script now also subtracts the rate of the last 8 s. By that measure all three nodes spent
3.2, 5.1, 3.8 and 4.2 s on segments, and 13.4 and 19.7 s on entries: 0.16 to 0.38 times. A first estimate from the rate just after the catch-up gave 0.37 to 0.46 against the cheaper run of entries, so the
margin to 0.4 is within the choice of baseline. Most of the leaders' share is flushes that were due within a minute anyway.

**Longer absences,** one run each of `tidy` with 10,000 turbines on 40 shards at 3.3 M/s, on shared and overloaded cores: after 10 minutes the node was current in 7.2 s, at a p99 of 147 ms against 55 before.
An empty node took 3.5 s for 5 minutes of data, at 74 ms against 38.

## CPU with 0.4.0

One pair each, a 50 s pause at 10 M/s, three cores per node: `tidy` took 6.4 s by segments and 15.3 s by entries (0.42), and `fleet` 5.8 and 11.2 s (0.52). **Both miss the target of 0.4.**
In a profile of the 5 s after the return, flushes were 22% of the servers' samples, first touches of memory 13%, garbage collection 12% and the downloads 9%. The flushes are the seals on demand, which were due within a minute anyway, and
the measure does not credit that. Reusing the download's buffers could save about 0.5 s; it was not built.
