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
