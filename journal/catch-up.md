# Catch-up by segments against entries

docs/performance.md has the figures at 10 M/s and under caps. This records how they came about.

**The baseline is given every advantage.** `--catch-up entries` keeps the raw entries in the leader's memory, so it reads no disk, and uses the same binary rows and window.

**First result, 4.1 M/s of `tidy`, 60 s pause, one 8-vCPU machine each, one run:** segments were current after 3 s, having received 132 MiB of segments; entries after 7 s
and about 790 MiB more than the steady stream. `fleet` by segments: 4 s and 330 MiB. Nothing needed tuning for that: the download is paced by one byte budget and four slots.

**The gap is usually still in the leader's memtable,** since a shard seals about once a minute. Without a seal on demand most of the gap would travel as entries. The seal is logged, so it needs a
commit; the leader therefore asks for one only if the group can commit without the lagging follower, and falls back to entries after 2.4 s.

**Entries need more than the live rate to converge; segments need a fifth of it.** A `tidy` follower at 4.1 M/s writes about 15 MiB/s and receives 105 Mbit/s. Capped at 16 MiB/s or 120 Mbit/s, entries worked off 8% of the lag
in 75 s, which extrapolates to about 15 minutes. Any cap below the live rate never converges by entries; that was not run. Segments removed 93% of the lag in about 25 s. The tail is slow because a shard within a quarter of a seal
(2 MiB) of its leader goes back to entries, which then compete for the same cap. Choosing by the follower's measured rate instead of a fixed gap would shorten it; not tried.

**What went wrong:** in the first capped run the follower converged, took back its leadership, and brought the cluster down with it (slow-nodes.md).

**The follower's CPU cost is below the noise.** The measure subtracts the steady rate before the pause, and a returning node leads nothing for some seconds, so it can come out negative.

**The p99 during catch-up is no better than with entries** (72 to 126 ms against 53 to 94 ms). Probable causes, not separated: 120 seals on demand at once on both other nodes, a shared disk, and the return of leadership.
