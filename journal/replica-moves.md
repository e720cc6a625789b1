# Placement and replica moves

## Problem

Replicas have to move under load, survive a failure of the controller at any step, and never lose a copy to a deposed controller.

## Design

- **No step counter.** The map records only a move's two replica IDs. A worker derives each step from that and from a linearizable read of the
  group's membership. Resuming after a failover, canceling, removing a stray learner and adopting a forced recovery are one loop.
- **Fence per group.** Each operation carries the version of the group's entry in the map. Fencing by the whole map's version was rejected
  without being built: with dozens of concurrent moves, most calls would be outdated on arrival.
- **Shard leaders could move their own replicas** from their cached maps. Rejected: a leader with an old map would undo a finished move.
- **Ties in placement go to the lowest node ID,** so equal nodes form triples that share all their shards. At 1,000 nodes and 1,000 shards a node then replicates to
  2 peers instead of up to 6. The cost is that a failed node's leaderships fall on two nodes. It was not measured against random placement.

## Measurements

3 nodes grow to 12, shrink to 3, and restart one by one. 120 shards, `fleet` with 2 million series, one disk for all nodes, and a machine that was
otherwise busy (load average 35 to 70). One run per row. The minimum is 270 moves each way.

| Version | Rate | Growing | Shrinking | Group changes | Writes |
|---|---|---|---|---|---|
| First | 2 M/s | 11 s | 29 s | Not counted | No 503. The data check failed, and passed after a fix to duplicate resolution in the store's reads |
| The same controller, busier machine | 2 M/s | 147 s | 34 s, after the load had ended | 2,001 | No 503; check passed |
| Counting unrecorded moves | 4 M/s | 67 s | 20 s | 569 | Collapse during series creation, before any move; check passed |
| With admission control for writes | 4 M/s | 13 s | 19 s | 572 | No 503 after the first 6 s (series creation); 6 connection errors; check and `verify` passed |

In the last run, sampled one-second p99 latencies were 21 to 59 ms before the moves, 79 to 103 ms while growing, and 45 to 181 ms while shrinking; the maximum
after the warm-up was 398 ms. Moves thus do not keep the p99 on a shared disk. Separate machines were not measured.

With 300 nodes on 8 saturated cores and a heal delay of 20 s, killing 15 nodes (the controller among them) was healed after 71 s, with 54 group changes.
2 attempts of 1,764 batches timed out; the data check and `verify` passed.

## What failed

- **The planner oscillated when commits were slow.** A move appears in the map only after its replica has been created. Until then, each round saw the same
  imbalance and planned another move, which also escaped the limit per node. The planner's model test finished every move instantly, and so could not see it.
- **A forced recovery could be undone.** By reasoning: two given-up replicas that return elect a leader in the old epoch. If the survivor missed one survey, the controller
  would adopt that membership and drop the survivor. The map now records each group's epoch.
- **Replacing a replica that a wiped node lacks** by removal and addition was written and then deleted: the node recreates it as recovering, which keeps the group at three.

## Small shards on a starved machine

`TestRandomFaultsWithChurn` allows 90 s for the 122 additions after a forced recovery, and twice exceeded that on a busy machine. Seed 7330001 on two shared cores repeated it, with a log line for each call and download.

| Finding | Change |
|---|---|
| A call that does nothing took 90 ms, and a download of 200 bytes 300 ms. So a move is about 25 waits, and the rate follows the concurrency. Once each shard had two replicas, four moves ran at a time, and four hot shards held those slots for 50 s | Up to 48 moves of shards of at most 16 MiB |
| A hot shard took up to 91 downloads. Each deletion sealed a segment, and a learner that had installed one was far enough behind for a seal on demand | A seal for deletions at most every 3 s. Entries follow a seal on demand for 2.4 s |
| Each segment waited for a sync, an acknowledgment and a new offer | An offer says how far only segments exist, and the receiver goes on by itself |
| A chunk was a quarter of the seal size, 67 KB here | At least 1/64 of the memory for memtables |
| The controller made three calls to learn that a learner was still behind, 3,900 in all | The leader repeats the promotion by itself for 1 s |
| Each move writes the map twice, and those writes queued: 824 ms each | Changes that arrive during a commit share the next version |

Seed 2, two versions at a time on four cores that other jobs also used (load average 50 to 80). The time is from the forced recovery, and the emptied nodes return after about 14 s.

| Pair | Version | Result |
|---|---|---|
| 1 | Before | **Failed.** 61 additions after 72 s, and no further one |
| 1 | All changes but the seals for deletions, with 16 moves at a time | 122 after 84 s |
| 2 | All changes, with 16 | 122 after 81 s |
| 2 | **All changes, with 48** | 122 after 60 s, 34 s after the first |

Only the concurrency was measured by itself. Seed 7330001 passed on two cores with the second version, in 82 s, where the first had made 82 additions in 108 s.

**Wrong guess:** that only repairs need more slots. The same test also waits for a balancing after a node has joined, which then took 90 s.
At a load average of 105, on two cores, elections never settled and the test failed before the forced recovery; no change here addresses that.
Not built: fetching the next segment while one is installed, which would at most halve a hot shard's time.

## Later work

See [balancing.md](balancing.md) for unequal nodes and stalled moves, and [tail-latency.md](tail-latency.md) for the p99 during moves.
