# Long runs and real power loss

**The first long run failed, and the load generator was the limit.** One 8-core machine sent `tidy` as line protocol to three others. At a burst of 10 M/s (200 MB/s) its network tunnel saturated a core. Uploads
stalled, retries opened thousands of connections, and goodput stayed mostly between 0.1 and 6 M/s for the remaining 8 minutes, with latencies of minutes. It also exposed a server fault: a stalled upload reserved its whole declared
size, and nodes grew to 3.3 GB. That was fixed afterwards (commit 95b94e1), but the line protocol run was not repeated. The second run used the Go client's binary protocol, a seventh of the bytes, and had time for 44 minutes instead of
an hour. docs/performance.md has its figures. The client absorbs retries, so "no failed attempt" there does not mean that no request was repeated.

**Power loss** was injected twice on separate machines under the history checker, without a violation. In the runs that kept the witness across the power loss, no node found its WAL behind the witness. That is
direct evidence that every acknowledged sync had reached the disk. The node that was given an old disk reported WAL sequence 3,317 against the witness's 4,533, and recovered from its peers.

**Review of the checker's last changes (a model's, by the author of neither).** `checkOrder` decides a pass, and requires real-time order and the last write in every cell. It relies on the search returning each operation once,
which its bit set ensures. The harness's directory creation and the damage test's pause remove races of the setup, and change no assertion. history-checker.md has the second reading of the crash test's paused deletions and of the new `start` of one aggregate.

## One hour at 58e15c9

**The first start collapsed, and was stopped after two minutes.** Two generators shared the fleet: one sent line protocol and 200 dashboards, the other binary writes and 400 dashboards. The cold start
drew 503s in the third second, each was answered with another upload of the same text, and the line protocol machine then offered 385 MB/s to a tunnel that carried 209. Goodput stayed at 1.4 to 2.5 M/s of 4.1,
and latency grew by up to a second per second, while each server used less than one core. A node had over 3,000 goroutines. Both the protocol and the dashboards were changed for the second start,
so which of them the collapse needs is not known. Line protocol at this rate across machines has now failed twice and never passed.

**The second start ran the hour,** with binary writes and 200 dashboards; docs/performance.md has the figures. No server crashed. Memory, WAL and merge backlog stayed level. The file count grew by 22% from the second
10 minutes to the last, while the data grew 3.5 times. The median goroutine count stayed level, and its peak rose from 570 to about 900.

The write tail is worse than in the 44-minute run at cecf0cb (p99 643 ms against 93; worst 11.7 s against 2.2), which had fewer faults and no dashboards. The worst seconds followed a 50 s pause that ended as a burst began.
Three other seconds above 4 s, half a minute after a reboot, are unexplained. Whether the network or the server is the limit was not measured.

## 46 minutes at 5461b4d

A model ran it once, and had time for 46 minutes instead of an hour. The commit precedes the last fixes to the server. The setup was that of the hour above: three 8-core machines and two generators, `tidy` with batch IDs through the Go client,
4.1 M/s with a 10 s burst to 10 M/s every 2 minutes, and 200 dashboards. The schedule's 26 faults of up to 58 s were 6 kills, 4 reboots, 4 erased disks, 4 old disks, 3 pauses, 3 stops and 2 clean reboots.
The earlier run had 14 pauses, which cause the worst latencies, so the tails are not comparable.

| | |
|---|---|
| Data check | 12.3 billion readings; no mismatch in the count and sum of every series, or in 12 million readings compared one by one. No server crashed |
| Acknowledgment p50; p99; p99.9; worst, of the worse generator | 26 ms; 67 ms; 748 ms; 4.1 s |
| Dashboards, which keep asking a failed node and do not retry | 9% failed; p50 7 to 18 ms for latest values and raw hours, p99 30 s |
| Readings per server CPU second | 2.43 M |
| History checker, for 20 of those minutes | 168,902 operations and 84,005 dashboard answers. It stopped after 8 on two [rounding errors of its own model](history-checker.md#found), and ran 12 more once that was fixed, without a violation |

| Per node, median / peak of samples 5 s apart | Minutes 6 to 16 | 16 to 26 | 26 to 36 | 36 to 46 |
|---|---|---|---|---|
| Memory, GB | 1.9 / 2.5 | 1.8 / 2.6 | 2.1 / 3.0 | 2.2 / 2.9 |
| WAL, GB | 1.51 / 1.51 | 1.51 / 1.51 | 1.51 / 1.51 | 1.51 / 1.51 |
| Goroutines | 96 / 213 | 93 / 936 | 252 / 481 | 196 / 506 |
| Replicas with a merge due | 0 / 68 | 0 / 4 | 0 / 4 | 1 / 8 |
| Files | 1,677 / 1,789 | 1,793 / 1,877 | 1,838 / 1,942 | 1,924 / 2,001 |
| Segments, GB | 1.2 / 1.7 | 2.2 / 2.7 | 3.2 / 3.7 | 4.2 / 4.7 |

The WAL and the merge backlog stayed level. Files and median memory each grew by about 15% while the data grew 3.4 times. No process lived for more than 20 minutes, so a slow leak would not have shown.
Goroutines stepped up at the first pause, in minute 22, and then did not grow; idle client connections are the likely cause, which was not checked. The WAL is half as large again as at 58e15c9.

**The step in goroutines** was reproduced with one pause at 10 M/s: 194 before it and 388 afterwards, of which 139 and 325 waited for a client's next request. While writes stall, an open-loop client opens a connection for each
new batch, and the benchmark's client never closed one. The server does after 10 minutes, and the soak's faults came more often. It is no leak: each connection is charged to the memory budget, and idle ones are closed first when that is short.
The benchmark's client now closes a connection after 30 s without use.

## One hour at de7e26d

A model ran it once, after a rehearsal of 150 s. Four small changes to the server followed: the timeouts for shutdown tokens, two constants of the query limits, a wake-up for TLS frames and the delay of route prefetches.

Three 4-core machines served, half the size of the earlier runs', and one 8-core machine generated. Two processes shared `tidy` with batch IDs: one through the Go client, and one as **line protocol, which had failed twice before.**
Together they sent 4.1 M/s with a 10 s burst to 10 M/s every 2 minutes, and ran 200 dashboards. The 35 faults of up to 60 s were 9 kills, 8 reboots, 7 pauses, 4 erased disks, 3 clean reboots, 2 stops and 2 old disks.
With other machines, protocols and faults, the figures are not comparable with those above. Line protocol at the whole rate was not tried.

| | |
|---|---|
| Data check, in 81 s | 16.1 billion readings; no mismatch in the count and sum of every series, or in 12 million readings compared one by one. No server crashed |
| `historycheck`, throughout | 9 histories: 468,637 operations, and 379,252 answers compared with the models. No violation |
| Acknowledgment p50; p99; p99.9; worst, Go client | 32 ms; 128 ms; 735 ms; 4.2 s |
| The same, line protocol | 34 ms; 212 ms; 5.1 s; 5.2 s. No attempt got 503; 3,930 timed out or lost their connection |
| Dashboards | 4% failed, nearly all in the Go client's process. The p50 was 13 to 25 ms for latest values and raw hours; the p99 was 24 to 39 s, about the length of a pause |
| Readings per server CPU second | 1.63 M, on 2.8 cores. That includes 17 GiB of segments for catch-up, and the checker's load |

| Per node, median / peak of samples 5 s apart | Minutes 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| Memory, GB | 1.9 / 2.4 | 2.2 / 2.7 | 2.1 / 3.2 | 2.5 / 3.3 | 2.5 / 3.3 | 2.3 / 3.3 |
| WAL, GB | 1.38 / 1.51 | 1.51 / 1.51 | 1.51 / 1.51 | 1.51 / 1.51 | 1.51 / 1.51 | 1.51 / 1.51 |
| Goroutines | 123 / 326 | 153 / 1,264 | 141 / 1,566 | 162 / 1,700 | 157 / 676 | 133 / 294 |
| Replicas with a merge due | 1 / 7 | 2 / 15 | 2 / 11 | 2 / 19 | 2 / 37 | 3 / 22 |
| Files | 879 / 1,554 | 1,874 / 2,076 | 1,906 / 2,003 | 1,990 / 2,146 | 2,029 / 2,271 | 2,310 / 2,447 |
| Segments, GB | 0.5 / 1.1 | 1.6 / 2.1 | 2.7 / 3.1 | 3.6 / 4.2 | 4.6 / 5.2 | 5.7 / 6.2 |

Memory, the WAL and goroutines stayed level. The peaks of goroutines fall into the intervals with pauses, and no step remains after one. The median backlog rose from 2 to 3; the benchmark's own samples, taken each second, peaked at 100.
**The file count did not stay level:** it grew by 23% from the second interval to the last, most of that in the last, while the data grew 3.5 times. Which files those were was not recorded.
No process lived for more than 20 minutes, so a slow leak would not have shown.

Nearly all acknowledgments above 4 s were line protocol sent to a paused node, which the client retries after its timeout of 5 s. The Go client's worst seconds came about 10 s after a pause of 30 s that had covered a burst.

The data check used leader reads. `sensorlog verify` was stopped after 190 s without a result, so the replicas were not compared with each other.
