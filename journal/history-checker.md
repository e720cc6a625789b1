# Checking histories of real processes

**Problem.** The promises concern what clients see while nodes fail. The check must use only the public API, run against any cluster,
and be shown to fail when the system is wrong. A model that wrote none of the server wrote it.

## Design

- **All attempts of a batch are one operation,** from the first attempt that was not rejected to the first acknowledgment. A retry that
  takes effect again is then a linearizability violation, and the model needs no set of IDs.
- **Each batch also writes a reading that is never overwritten.** Registers alone hide a lost write behind the next one. This ledger also
  settles every unknown outcome, so no operation stays open for ever.
- **A follower read counts as an acknowledgment** of what it shows. That checks "committed only" at once, not just at the end.
- **Partitions are TCP proxies** that find the dialing node through `sock_diag` and `/proc`. They need no root and no knowledge of the
  peer protocol, and they deliver held bytes late.
- **Merges within seconds:** 64 MiB divided among 60 shards, of which 1 or 16 receive data.

## Porcupine did not finish

Writes that wait out a stalled disk or an election all overlap. With the plain register model, three groups of about 100 operations each
exceeded the 60 s limit, and one run spent 10 minutes in searches. The model now counts the remaining reads of each cell's value and
refuses to overwrite it before them. It accepts the same histories, and checked the saved one in 0.05 s. Requests in flight were also
limited per node and group; that gain was not measured by itself.

## Does it find bugs?

Six one-line bugs were put into the server, and each ran under one seed of the random schedule.

| Inserted bug | First schedule | Now |
|---|---|---|
| Replicas apply uncommitted entries | found | |
| Batch IDs on disk are not matched | found | |
| An internal resend does not search the log | found | |
| Leader reads skip the heartbeat round | **missed** | found by a new fault: resume a paused node while it is isolated |
| Unknown outcomes are called rejected | **missed** | found by a new fault: block inbound traffic past the write timeout |
| Every disk is trusted | **missed** | found by `TestUntrustedDiskFormsNoMajority`; the schedule was not changed for it |

The wrong guess was that random durations and pairs of faults would reach these cases by themselves. Six more bugs are planted by an
HTTP proxy in `TestCheckerFindsPlantedBugs`, and 16 in scripted histories.

## Bugs found in the system

| Bug | Found by | State when this was written |
|---|---|---|
| Reads lost most readings once duplicates lay in several files, without any fault | Every workload test, on the first run | Fixed; the store's property test found it at the same time |
| Two leaders in one term after a reboot and a stale witness | The Spin model (`model-checking.md`) | Fixed |
| With all disks full, nodes handed leadership to each other (60 terms in 2 minutes) until no vote could be synced, so leader reads failed | `TestFullDisksRefuseWritesServeReadsAndRecover` | A probation period for failed disks still failed 1 of 4 runs. With transfers that need a healthy majority, 6 of 6 passed |
| With both followers full, each write waits for its timeout and gets `unknown`, not a quick `rejected` | The same test, on 2 cores | Seen in 1 of 4 runs, and in none of the 6 after that change |

One failure was the test's own: the crash test's target node reached its step before it led again. It is now restarted until it leads.

## Counts

24 new seeds of the random schedule (12 before the two new faults, 12 after) ran without a violation: 420 episodes and placement changes,
181 of them with a second fault; 562,766 recorded requests, of which 66,817 repeated an acknowledged batch, 5,750 were rejected and 2,865
had an unknown outcome or no response; and 366 million background readings. With the other process tests: 61 histories, 944,254 requests,
649 fault episodes and 1.47 billion background readings. The damage tests passed with four seeds. Four more seeds of the schedule passed after the last fix above.

A node with 120 replicas was paused for 60 s under 2 million series. Three nodes and the load shared 8 cores of a busy machine; one run each.

| Readings/s during the pause | Held all that it missed after | Segments received | Entries that each other node received in the run |
|---|---|---|---|
| 4.1 million | 2.4 s | 460 MB | 506 MB |
| 10.3 million | 7.3 s | 1,227 MB | 1,298 and 1,388 MB |

Not run here: separate machines, and power loss that drops unsynced writes.

## Second review

Another model, which wrote neither the server nor the checker above, reviewed the tests that were changed after a failure, and compared the
documents' promises with what was checked.

| Change | As strict? | Now |
|---|---|---|
| 35b0644: the model refuses to overwrite a value that a remaining read shows | Yes. It only adds a refusal, and cannot refuse a valid history, since no cell returns to an earlier batch | Kept |
| 35b0644: 2 requests per node and group, in place of 24 per node | **No.** It lowered the concurrency on one shard, and the pruning alone had fixed the search | A request is sent if either rule admits it. That needed another search; see below |
| a248721: the crash test restarts its target until it leads | **No.** Any exit was accepted, a panic too, and the wait for all replicas to catch up was dropped | Each exit must be the failpoint's, by that process's own log, and the wait is back |
| 95b94e1: the collectors' overload test sends real bytes | Yes. The assertions are unchanged | Kept |
| 69afca0: healing ends the stall of a waiting job in the simulation | Yes. It fixes the harness | Kept |
| 69afca0: the simulation skips a loss that makes two old disks of a former membership | **No.** That execution loses acknowledged writes, and no rule inside the group can detect it | The promise is narrower, and `docs/guarantees.md` says so |

The restart loop of a248721 could also spin: with two seals in its WAL, the target reached the failpoint in every replay. It now catches up
without the failpoint first.

**Not checked under faults before:** deletions, retention, the Go client, PromQL, TLS and tokens, other values of `--batch-delay`, slow nodes, uneven
traffic, and a majority of empty disks. Deletions do not fit the register model, whose pruning needs values that never return. So each ledger line has a
second field that deletions remove, and two times per batch bound what a read may show: when a deletion may first have removed it, and when one certainly has.

| Bug inserted into the server | Reported as |
|---|---|
| A tombstone in the memtable also hides later writes | deletion |
| A flush drops its tombstones | deletion, by the counts |
| Binary writes ignore their batch ID | responses: a reused ID is acknowledged |
| The result cache reuses buckets up to the newest changed reading, not the oldest | fresh |

| Bug found in the system | Found by |
|---|---|
| Line protocol stored `1_0` as 10 and `0x1p4` as 16 | Probing the API; now `TestEdgeCasesOfThePublicAPI` |
| `POST //write` got a redirect, on which clients discard a batch | The same |
| A node crashed when it was paused between creating a query's keepalive timer and storing it | The new slow-node fault, seed 341353166 |

The suite had never passed as a whole. Neither failure of the first run was random: two tests expected a message and a `Host` header from before TLS and tokens.
One later failure was a race in a test: a merge removed a segment between its listing and its damage. The node is now suspended for those steps,
so every listed segment is still damaged; skipping missing files would have damaged fewer.

### Replacing Porcupine

With the concurrency restored, over 50 writes of one group can overlap during a reboot of all nodes. A second pruning rule (refuse a write before the
concurrent ones that a read proves earlier) was enough for about 30 seeds. Then seed 557872963 exceeded the 60 s limit, which counts as a failure.
After one wrong choice, Porcupine tries every subset of the writes that no read shows.

Such a write, like a read that matches, can always be taken at once, so the project's own search branches only on the other writes. It found an order
for the saved history, whose whole check took 1.6 s. The limit, the workload and the seed are unchanged. The search only proposes an order, and `checkOrder`
replays it against the intervals and a plain register model, so a wrong shortcut can cause a false alarm but not a pass.

### Counts at ff68834

16 new seeds ran on one machine. 14 passed. Seed 557872963 hit the search timeout above, and seed 557872973 stopped in the harness, which copied
the disk of a joining node before its directory existed. Both passed on the same server binary, after those two fixes to the tests.
The 15 complete histories of the first run hold 336 fault episodes, placement changes and retention changes; 573,122 recorded operations, among them
38,741 binary writes, 13,843 PromQL reads and 1,413 deletions; and 173 million background readings. None shows a violation.

## Third review

A third model, which wrote none of the server, took over the checker.

### Porcupine decides again

| Option | Verdict |
|---|---|
| Partition by cell, not by group | Rejected by argument. A single register needs no deep backtracking, but atomicity across cells would go unchecked |
| Cut the history at quiescent points | Rejected by argument. The search explodes inside one outage, which has no such point |
| Narrow the intervals to the order that the own search found | Porcupine would only replay an order |
| **The reduction as refusals in Porcupine's model** | Chosen. The state carries the candidate operations; while a matching read or an unseen write is permitted, every other step is refused |

Porcupine does the search and enforces real-time order, and `search.go` and `checkOrder` are gone. A refusal cannot turn a violation into a pass. On 20,000 small histories with one altered
read, the verdicts equal those of the plain register model. Ten histories of 2,000 operations, about 70 of them overlapping, are accepted, and rejected once a read is made stale, in 0.17 s together.
Unknown outcomes were already resolved by the ledger.

### Dashboard values

No test compared the values of cached query paths during writes and faults; the recorded workload checked counts and the latest ledger reading, at timestamps of 2024. `test/dashboard` uses the wall clock.

- Each farm writes in sequence, so an answer must equal one of a few versions of each turbine, and needs no search.
- A fleet mean is compared with every combination of the turbines' possible versions. Beyond 4,096 combinations it is counted as unchecked.
- Remote write and deletions have no batch ID, so an attempt with an unknown outcome may take effect after a correction. The workload never changes such a range again, which makes the late attempt harmless.
- A backup is checked as a linearizable read that lasted from the start of the command to its end.
- A forced recovery may lose writes, which no check could then judge. The schedule empties one disk, commits in every group, and only then empties the second, so that nothing may be lost.

### Empty answers in the benchmark

A 10-minute `fleet` run had 151 empty answers to `sensor-hour`. The generator silences a sensor for 256 samples at a time, and an outage that covers the start leaves the series without any reading.
A run of 200 s with 2,000 turbines logged its 124 empty answers of 57,001, and they were compared with the output of `generate`. For 123, the generator had no reading before the end of the range.
The other had one, 81 ms before the end, which is less than any farm's send interval. The answers of the earlier run were not saved, so it is explained by this repeat, not checked itself.

### Removed replicas

`TestOldDisksFromBeforeAMoveFormNoMajority` fails in all five variants on f3f39da: leader reads return an overwritten value, even while the new voters are reachable, or a node panics on two leaders in one term.
After the first fix (5640d5b) one variant still lost writes: the metadata group's own former voters confirmed the old placement for every shard. c20a36e fixed that.

### Changed tests

| Change | As strict? |
|---|---|
| 2dc4db1: the crash test pauses deletions | Yes. It had none before that commit. They pause only until the target leads, and run again before the crash |
| 2dc4db1: the 77 s aggregate starts at the epoch | Yes. Every reading is later, and buckets align to the epoch, so the expected answer is unchanged. The unbounded read of all readings just before it would show an earlier one |
| 5640d5b: the simulation no longer skips the loss of a former membership | Stricter |
| a896863, 05ee7e5: mutants follow edits of the source | Yes. None was removed, and two were added |
| 78f4b58: part of the simulation's leader reads are confirmed by a peer's state | Yes. Both kinds must still occur, under the same assertions |

### Failures of the tests themselves

| Failure | Cause | Change |
|---|---|---|
| Seed 1014759681 on seven nodes and four cores: elections never ended | The proxies scanned `/proc` once per connection. After a burst of connections that took 2.7 cores, and the timeouts caused more connections | Concurrent lookups share one scan. The test process then stayed below one core, with the same seed and server |
| 413 for the dashboards' first remote write | 26,000 samples of new series need more than the 7.5 MB that a 64 MiB node gives one request | Past rows are sent 3,000 at a time |
| After a forced recovery, three voters per shard took 105 s, against a timeout of 90 s | Four clusters shared four cores, and 122 replicas were added at a steady one per second. With one cluster on those cores, 7 to 16 s | None. Splitting the wait in two (d5a80ff) doubled its timeout; a second reader refused that, and it was reverted |

The rebuild passed within its timeout in two later runs of the whole package, one of them with the wait restored: 49 s at 58e15c9. It remains the test's narrowest margin.

### Counts at 58e15c9

Six 2-core machines and a client ran two `historycheck` processes for 35 minutes, with 60 shards, 256 MiB per node and `--heal-delay 8s`.

| | |
|---|---|
| Checked | 12 histories: 1,323,665 operations, of which 2,253 writes had an unknown outcome; 236,007 dashboard answers, and 729 means left unchecked; 289 million background readings |
| Process faults | 25 kills, 28 pauses, 19 stops, 10 reboots, 10 erased disks, 7 old disks |
| Power loss, unsynced writes dropped | 3 times on one node; 3 times on all six within 3 s, once without the witnesses and during a one-way partition |
| Partitions; moves | 4; 7 drains and activations, 684 changes of a group |
| Result | No violation, no crash, and equal digests on all replicas. After no power loss was a WAL behind its witness |

Each round verifies for one to three minutes without writing, and faults continued meanwhile. Three of the old disks were copied and restored then, and the node found them current.

A coverage build under `historycheck` on 64 MiB nodes showed that the dashboards reach the caches of latest values, windows and buckets. They do not reach the PromQL functions that shards
evaluate from single readings, such as `rate`, nor gaps, time-weighted functions, CSV or Parquet. Those have only tests without faults.

### Repeat at c259c68

Four bugs in recovery, promotion and relayed resends were fixed after 58e15c9. The model and the simulation found them; this checker had not, since each needs a rare order of events.
On six new machines, two 4-minute histories held 218,819 operations and 38,538 dashboard answers. The faults: power loss on one node and on all, a partition, a drain, 4 kills, 4 pauses, 4 reboots, 3 stops,
2 old disks and an erased one. No violation, and equal digests. `TestUpgradeFromPreviousRelease` from f3f39da last ran, and passed, at 58e15c9.

On one machine, 25 new seeds passed on the commits from 77b4dc4 to c259c68, on 3 to 8 nodes: 614 fault episodes and placement changes, 1,376,299 operations and 143,731 dashboard answers. Four ran on c259c68's code, one of them with six founders.
The only failed seed was the proxies' fault above.

## Fourth review

A fourth model, which wrote none of the server before this check, repeated it after the directory, rollup files, shared executions, dropped series and shutdown tokens were added.

### What was not checked under faults

| Gap | Now |
|---|---|
| Farms stopped growing after 20 s, and only one test rebuilt the directory, without node faults beyond a restart and a partition | The churn workload adds turbines throughout, in groups of two, and requests a rebuild about every 8 s |
| The floors passed only one reading per year | It writes, corrects and deletes on the first days above the readings floor, and raises that by a day about every 4 s. Aggregates must not change when their readings expire, so the model needs no floor |
| No series was deleted whole | It deletes series and turbines, also during a write to them, and repeats earlier batches afterwards |
| Equal queries met only by chance | Four copies of a query repeat on one node around every eighth write, and a fifth follows the acknowledgment. A version that one leader read shows is now the lower bound of later ones |
| Time-weighted functions, `rate`, `stddev`, gaps, CSV, Parquet | Compared with the model |
| Clean reboots beside a dead peer had no load | A fault of the schedule. It changes the order of faults that each seed gives |

A rebuild may forget a deleted turbine's batch IDs. So a turbine gets a series that is never deleted before any deletion that a late attempt could follow; the others can be forgotten and reassigned.
The first draft raised the floor from 1975 on, which expired the recorded workload's readings of 1969. It now starts in 1920, and so covers negative timestamps too.

| Bug inserted into the server; 25 s on three nodes, no faults | Wrong answers |
|---|---|
| A query joins a running execution | 3 |
| A reader ignores the marker of a longer list of shards | 410 |
| A rollup record that a deletion cuts counts as empty | 3 |
| Late rows do not make a rollup record stale | 935 |

Nine more are planted by a proxy in `TestDashboardsFindPlantedBugs`.

### Found

| Failure | Cause | Change |
|---|---|---|
| **Wrong answer.** A farm's aggregate held a series twice (churn seed 2, at b3029c5) | A node confirmed the farm's list of shards and then failed. The other nodes' pages were decoded meanwhile. The retry met a rebuild and refuted the list, and the query started over. In a group that counts readings twice. The guard covered only queries of more than 64 nodes | 5d2d86f: a query that has decoded a page is never planned again. `TestPlanRefutedByARetryRepeatsNoSeries` fails without that |
| A read of all dashboard readings timed out for 90 s without a fault (seed 506878807, at 84e1570, load average 130) | By reading, not profiled: other programs filled the machine, scans were slowed to a sixteenth of a core, and a slice was charged for the time that it was preempted | eddd483. It did not recur; the seed passed at 256ea19, with its new order of faults and on a less loaded machine |
| A clean reboot beside a dead peer did not become ready (seeds 7340001 and 7330003) | The shard had a fourth member, and a group of four voters leaves no token. `consensus.md` said so, and `guarantees.md` did not | The promise is narrower. The new fault excuses a node only if all its recovering shards have a fourth member |
| Three voters per shard took just over 90 s after a forced recovery (churn seed 7330001, at eca879b, load average 130) | The moves advanced steadily. Each new floor adds a segment, and a learner installed about five per second | **None.** This was already the test's narrowest margin |
| Four answers of `rate`, `increase` and `delta` differed by 3 to 12% | The model's. At a distance of exactly 1.1 sample periods, rounding decides whether Prometheus extrapolates, and the model computed in milliseconds. Three ratios match that case exactly; the fourth fits it, but its readings were not saved | The model computes in seconds. No such difference has occurred since |

### Changed tests

| Change since f3bd1e0 | As strict? | Now |
|---|---|---|
| The simulation skips its liveness phase after a second loss that follows a stale witness | For the former executions yes, since none had such a loss. But any lost majority excused all shards | Only a shard in which the superseded disk reports lost data is excused. No seed of 6,000 new ones needed that. `guarantees.md` states the limit |
| `TestFormerVotersOnOldDisksElectNoLeader` reboots the nodes | **No.** The case with witnesses was lost | Both cases run |
| `restoreFormerVoters` reboots in 80% of the cases; graceful stops may reboot or move | Yes. The former cases still occur, under the same assertions | Kept |
| Mutants | Yes, by reading. Substitutions follow the source, and the two that were removed concerned the deleted relays | Kept |
| `areNodesCurrent` waits for first elections | Yes. It delays a fault until every group exists, and drops no assertion | Kept |
| The transport test's queue holds all frames | Yes. It sent 66 MiB into 64 MiB, and passed only if the dial was quick | Kept |
| Telegraf's `influxdb_v2` goes through haproxy | Yes for the configuration that is now shipped, and a failover case was added. A list of URLs without a proxy is no longer tested or recommended | Kept |
| The reference decoder does not see `\n`, `\r` and `\t`; the importer keeps combining marks and `3.0` | Yes. The behavior changed on purpose, and the new one is asserted | Kept |
| The console's test ignores logged 503s | **No.** It did so before any node had failed | Only from the first fault on |
| `TestFullMemoryRefusesLargeQueriesAndServesSmallOnes` replaces `TestLargeQueryIsRefusedBeforeFirstSeries` | **No.** The refusal by a peer, before the first series, was lost | Restored as a second test |
| `TestOverloadedShardDoesNotDelayOthers` replaces `TestSmallRequestsBypassAFullWindow` | It tests something else. The bypass was deleted, and no document promises it | Kept |
| The write overload model uses an unmetered queue | Yes. Its limits and load are unchanged, and it no longer reads the machine's | Kept |
| The mutant "forced recovery installs the old epoch" also removes a third guard | Yes, by reading. Its script is unchanged, and must still fail without the guards | Kept |

This review read the removed and changed assertions, and so missed two tests that rollup files had weakened without touching one: that of shared timestamps wrote no block any more,
and the store's property test had lost its replica without rollups. e4d0cbd restored both.

### Counts

The server's code last changed at f8231c6, which ec3f1c5 includes. Each run on separate machines had six 2-core machines, a client with two `historycheck` processes (one with `--churn`), 60 shards,
256 MiB per node, `--heal-delay 8s` and `--group-size 2`, for 13 to 15 minutes.

| Commit | Where | Histories | Operations | Dashboard answers compared | Result |
|---|---|---|---|---|---|
| 5461b4d | Six nodes | 8 | 376,896 | 136,718 | Two of the model's rounding errors; nothing else |
| 256ea19 | 24 nodes on the six machines, so that queries and lookups are relayed | 4 | 229,544 | 31,169 | No violation |
| ec3f1c5 | Six nodes | 6 | 328,898 | 107,435 | No violation |
| 256ea19 | One machine, 13 seeds, 6 of them with churn | 13 | 623,633 | 114,057 | All passed |
| ec3f1c5 | One machine, 8 new seeds, 4 of them with churn | 8 | 415,415 | 86,282 | All passed |

| Faults on separate machines | 5461b4d | 256ea19 | ec3f1c5 |
|---|---|---|---|
| Power loss with unsynced writes dropped: one or two machines; all six within 4 s | 4; 2 | 4; 2 | 4; 2 |
| Partitions | 4 | 3 | 4 |
| Kills, pauses, stops and reboots | 31 | 58 | 29 |
| Erased disks; old disks | 5; 3 | 8; 6 | 2; 3 |
| Changes of a group | 1,142 | 240 | 1,015 |
| Rebuilds of the directory; raised floors; deletions of whole series | 44; 115; 1,340 | 31; 57; 575 | 31; 106; 1,133 |

No server crashed, and each run ended with equal digests. The 24 nodes saturated their machines, and 63% of the dashboard queries got 503 or no response, so only 109 answers by step over the whole fleet were compared there.
`TestUpgradeFromPreviousRelease` from f3bd1e0 passed at 256ea19. S3 backups, splits and the series limit were not part of these runs.

## Fifth review

A fifth model, which wrote none of the server, repeated the check after the socket poller, read confirmation in frames, joined rows, more vector kernels, compressed answers and frames,
early refusals, concurrent replay, the failure detector and shutdown tokens in larger groups. It read most of those changes for counterexamples, but not the assembly, and found none.

### What was not checked

| Gap | Now |
|---|---|
| Only remote write reached joined rows. No workload sent one field per line with repeats and invalid lines, or checked a line number other than 1 | `test/irregular`, which `historycheck` also runs |
| Exact values were read only as line protocol, and parsed before the comparison | JSON, CSV and line protocol at four precisions. JSON and CSV are compared as decimal text, so a needless digit is a violation. The minimum, maximum, first and last of a bucket must be exact too |
| The series limit under faults | `TestIrregularLinesAtTheSeriesLimit`. Exactly the lines that the answer does not list must be stored, also after attempts with an unknown outcome, and a duplicate must list the same lines |
| Every client was Go's, which sends whole requests and reads at once | `TestConnectionsThatStallAndEndAnywhere`: pipelined requests in random fragments, slow readers, half-closed connections, and uploads that end with a close or a reset. Under load, with and without TLS |
| Backups to S3 under faults | `SENSORLOG_TEST_BUCKET`, here with SeaweedFS. The faults do not include the S3 server |

Each gateway of `test/irregular` writes in sequence, so it needs no search. It abandons a batch whose attempts were all rejected, so a rejected write that takes effect shows as a wrong reading.

| Bug inserted into the server; 12 s on one node, no faults | `test/irregular` | The other workloads |
|---|---|---|
| A joined row has its lines in reverse order | Found by every gateway, within 13 batches | Found in the final check |
| The scalar path of the latest cache keeps the earlier of two readings with one timestamp | Found by every gateway, within 67 batches | **Missed** |

Five more are planted by a proxy in `TestIrregularLinesFindPlantedBugs`.

### Changed tests

| Change since e4fd0fe | As strict? |
|---|---|
| 37df9e7: the test of a removed token holder drops the messages in flight | Stricter. A late poll voided the token, so the test passed without the rule. Two mutants now depend on it |
| 8bffc14: the full-size test of batch IDs has 1,000 clients per node, not 3,000 in all | The test is newer than e4fd0fe, and three nodes get the same load |
| The upgrade test runs once for each earlier release | Stricter. Its body is unchanged |
| A clean reboot beside a dead peer is excused only on the target of a move | Stricter. Any shard with four members was excused |
| The churn workload has no series that is never deleted, and the simulation no longer excuses a repeated reading after a rebuild | Stricter |
| `TestFullDirectoryIsFreedByARebuild`, `TestGoClientFollowsTheDirectory`, `TestDeletedTurbineKeepsItsShard`; one mutant in place of two | They test other behavior, which changed on purpose: no rebuild reassigns a turbine, and the client reports a full directory. The new behavior is asserted. The first test's last batch omits one turbine of nine |
| The simulation adds a read through frames to each linearizable read | Stricter. The former kinds must still occur |
| The overload test sums its live readings from its own start on | Yes. The assertions and limits are unchanged |
| a18f510: in the store's property test, a sender that has lost final rollup files merges before an install | Yes, by reading. It applies only in that state, and the install must still succeed |
| Mutants follow the source, and four were added; Spin has two more models | Stricter |
| Plain statements in the tests of the WAL and the simulation | Yes. One rewrite in `tasks_test.go` reuses the variable `isResumed`, which changes no assertion |
| `TestFailureInMidStreamAbortsResponse` runs under the race detector again | Stricter |
| The test of connections runs for at least 10 s, since a fast machine ended it with too few operations to check | Stricter. Its assertions and its least number of connections are unchanged |
| 69d2368: the model of a query bottleneck is deterministic | Yes. One bound stays at 85% and the other rose to 95%. Two constants of the server changed to meet them |
| 815c5cf, by this reviewer: the consensus tests' `stop` waits for the new timeout if the holder is itself stopping | Looser in that case, since the timeout changed on purpose. Another model read it |

A further model read the remaining changes:

| Change since e4fd0fe | As strict? |
|---|---|
| The sender that merges first (a18f510) | It hides no fault. Without the merge, seed 3129 fails at a sender whose gap is below the rollups floor and whose `NeedsMerge` is true, so a node closes that gap by itself. Installs from a sender in that state are no longer tried |
| The property test ignores an error when it deletes a damaged rollup file from its copy | Yes. That is its setup; the comparison is unchanged |
| The store's model allows dropping a series that has only expired strings or staleness markers | Looser, and right: no query can return those. `TestDeletionDropsExactlyTheSeriesThatItEmpties` adds which series must be dropped and kept, but has no string |
| The excuse after a clean reboot, again | Narrower, except for a move's target in a shard of three members. It covers any target, not only one that its log does not name yet |
| The planner's model allows 48 moves per target for small shards | Its shards are empty by default, so growing and shrinking were no longer tested at the limit of 4. They are again, at both limits |
| The directory's outage test | Stricter for known turbines, which must be planned exactly. That an unknown name does not reach all shards at once is no longer asserted; the count of catalog scans is |
| The four tests of the query throttle and of utilization | Their successors cover a node's own queries, backfill and delayed refusals. No unit test offers `peer_query` any load, as the throttle's test did |

### Failures

No run showed a wrong answer, a lost or doubled reading, a data race or a crash. Seven runs failed for other reasons, and their histories were not checked.

| Run | Cause | Change |
|---|---|---|
| **Churn seed 8140017 at de7e26d, six nodes on two cores: after a clean reboot beside a dead peer, a node stayed recovering** | By reading, not proved for this run: the poll at the shutdown and the handover of the token had 300 ms each. A peer that answers later gets no token, and the replica then awaits the dead one | 815c5cf gives a holder 1.2 s for each. `TestTokenIsLeftWithASlowPeer` fails without that. A stop with all peers down takes 0.9 s longer, and a still slower peer has the same effect, which the manual now says |
| **The same seed at 815c5cf,** on the same kind of machine | It passed the clean reboot and all other faults. The dashboards' closing reads then got 503 for overload until the timeout of 90 s, while the other workloads still ran at a load average of 18 | **None.** Whether the query limits of 0.3.0 would have served them is not known |
| Seed 8160009 at 815c5cf, six nodes on two cores | The run's own limit of 10 minutes ended it while the checker was computing | None |
| Seed 8110005 at 06dfb7a: six servers built with the race detector, load average 135 on 20 cores | After a forced recovery, three voters per shard took more than 90 s. The log shows moves finishing until the end | None for this run. Two later commits speed up such moves |
| Churn seed 8110009 at 06dfb7a with S3, load average 240 | No attempt at a backup succeeded in 180 s. The last one spanned a rebuild of the directory, which the command refuses, and the workload made one about every 12 s. The other errors were not saved. The history was not checked | `backup.md` and `guarantees.md` did not mention this refusal, and now do |
| Churn seed 8140011 at de7e26d, six nodes on two cores | The same error of a backup, to a directory | **None.** The test depends on one backup fitting between two rebuilds. Since a rebuild no longer moves a deleted turbine, the refusal may be needless without a forced recovery |
| Seed 8110002 of the new test | Its setup wrote without the cluster's certificate | Fixed in the test; the seed then passed |

### Counts

The server's code last changed at 815c5cf. After de7e26d, only the shutdown timeouts, two constants of the query limits, a wake-up for TLS frames and the delay of route prefetches changed.
The runs on separate machines had the setup of the fourth review, for 13 minutes each. Answers are those of `test/dashboard` and `test/irregular` that were compared with their models. Only complete checks are counted.

| Commit | Where | Histories | Operations | Answers | Result |
|---|---|---|---|---|---|
| fb96825 | Three machines, with 3 power losses | 2 | | | No violation, and equal digests |
| 4e20ed7 to 28596f7 | One machine; one seed each with S3, the race detector, and without AVX-512 | 9 | | | Passed; three more failed, see above |
| de7e26d | One machine, one seed with S3 | 10 | 461,152 | 66,500 | All passed |
| de7e26d | A whole cluster on a 2-core machine | 20 | 1,016,290 | 95,914 | Passed; two more failed, and two were stopped to free their machines |
| de7e26d | Six machines | 6 | 323,313 | 185,453 | No violation, and equal digests |
| 815c5cf | Six machines. For their first 140 s the nodes lacked the two constants | 6 | 331,553 | 149,270 | No violation, and equal digests |
| 815c5cf | A whole cluster on a 2-core machine | 7 | 387,473 | 30,932 | Passed; two more failed |

[The hour of load](long-runs.md#one-hour-at-de7e26d) had further histories. The simulation passed 1,500 new seeds with the change of 815c5cf.

| Faults on six machines | de7e26d | 815c5cf |
|---|---|---|
| Power loss with unsynced writes dropped: one machine; all six | 2; 3 | 2; 4 |
| Partitions, two of them one-way; a slow and lossy link; a slow disk | 5; 1; 1 | 5; 1; 1 |
| Kills, pauses, stops and reboots | 33 | 27 |
| Erased disks; old disks | 3; 4 | 6; 7 |
| Drains; changes of a group | 6; 748 | 6; 625 |
| Rebuilds of the directory; raised floors | 58; 105 | 64; 96 |

In each run, one power loss of all six fell into a partition and also removed the witnesses. No node found its WAL behind its witness more often than its disk was erased or replaced.
Separate machines ran without TLS. Splits, upgrades and faults of the S3 server were not part of these runs, and no check confirms that an answer was compressed.

## A refusal restarted the dashboards' final check

On a machine with a load average over 100, four runs of `TestRandomFaults` ended with "long_query requests … have queued" after the last write. The background load still runs then.
A log of the admission queue showed the intended behavior: writes were slow, so long queries were spaced by up to 640 ms, and some waited past 2 s. No memory had leaked.

The check sends about 35 queries per node and consistency level, and began them all again after any 503, so it needed that many successes in a row. It now repeats only the refused query.
The queries, the comparisons and the 90 s for all nodes are the same, and a follower's stale answer still restarts the whole list.

That was not enough. With 18% steal time the check failed again: at one long query per 640 ms, shared with the history's readers, its 280 queries cannot fit into 90 s. The product promises that refusal while writes are slow.
So the random fault tests now end and verify the other workloads first. The dashboards' answers under load are still checked throughout the run; only their last comparison is on a quiet cluster.

A model that reviewed this found it less strict. It no longer detects long queries that starve for good under load, or followers that are stale only under load, and the last 10-second and 5-minute panels can be empty.
Both of its proposals are built:

- Before the other workloads end, every node must answer the full query, as a leader read and as a follower read. That is at most 10 answers, and each has 90 s for refusals and lag.
- The last queries are drawn for the time of the newest live rows, not for the present.

The other kinds of query are compared under load only during the run, where a follower may show any earlier version.
