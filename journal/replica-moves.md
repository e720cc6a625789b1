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

## Later work

See [balancing.md](balancing.md) for unequal nodes and stalled moves, and [tail-latency.md](tail-latency.md) for the p99 during moves.
