# Taking leadership back over a full link

**Problem.** A follower whose link barely carries the live entries took shards back while it still lagged, and their writes then took seconds ([slow-nodes.md](slow-nodes.md)).

Method: `tidy` with 10,000 turbines on 40 shards, which is about 35 Mbit/s of entries. The third node runs in a network namespace, is paused for 20 s, and returns with both directions capped by
`tc ... tbf`. One run each on a busy machine. The p99 is that of the worst second; before the pause it was 40 to 65 ms.

| Version | Cap, Mbit/s | Shards led while lagging | Worst p99 | 503s |
|---|---|---|---|---|
| Each leader judges its own shards | 40 | 3 | 4.3 s | 9 |
| The follower declines while it downloads; shards return one per 100 ms | 38; 42 | 4; 5 | 12.3 s; 1.5 s | 8,461; 0 |
| **Every leader tells a lagging follower, which declines;** shards return one per 100 ms | 38; 42 | 0; 0 | 49 ms; 130 ms | 0; 0 |

**Wrong guess:** that a lagging follower is always downloading. The last 2 MiB of each shard travel as entries, and at 10% of spare capacity that takes most of the time. TCP meanwhile favors one
leader's connection, so that leader sees a current follower. The follower cannot see the other leader's backlog either: heartbeats wait behind it, and a commit notice never passes what was sent.
Only the starved leader knows, so it now says so every 200 ms. Its notices are late, but they keep coming, and each holds for 3 s.

Two later runs of the last version, at 42 and 55 Mbit/s, had a worst p99 of 73 and 61 ms, against 45 before. At 38 Mbit/s the node never became current in 70 s, and never led. Returning shards one at a time was not measured by itself. It lets the lag check stop a return that overloads the link.

## With 0.4.0

`SHARDS=40 bench/network-fault.sh BINARY 42 --profile tidy --turbines 10000 --rate 1.35e6`, six runs on a machine whose disk other jobs used. The p99 before the pause was 32 to 48 ms.

| | Worst second's p99, ms |
|---|---|
| The node took its shards back within 50 s | 97, 117, 131 |
| It did not | 110, 105, 50 |

**The target of twice the p99 is not shown.** Such seconds also occurred before the pause, and while the node was paused, so they do not come from its link alone; their cause was not found. In the one run whose series was kept and in which leadership returned,
the last seconds had 32 to 41 ms against 32 before. Nothing was changed.
