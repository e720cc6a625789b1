# Balancing unequal nodes, and moves that stall

## Problem

The planner evened replica weight per node. A node with a quarter of the cores or disk got an equal share, a filling disk shed nothing, and a learner that answered the controller
but could not catch up kept one of its target's four move slots for good.

## Options

| Option | Verdict |
|---|---|
| One capacity per node, the lesser of its core share and disk share | Not built. An almost empty cluster would leave cores idle because of disks that do not matter yet, and free space on a shared volume would move replicas whenever another program writes |
| Three ordered goals: failure domains, disks under a watermark, load per core | Chosen. A move improves one goal and worsens no earlier one, so there is no cycle |

Disk capacity is a node's segments plus its free space, so whatever else is on the volume counts. The gap between the watermarks (70% to receive, 80% to shed) keeps the load goal from sending a replica back.

In the planner's model, six nodes of which two have a quarter and a half of the disk fill from 1% to 90% with 81 moves; 61 of them are the replicas that had to leave the small nodes, and none returns to the smallest.
200 random clusters (4 to 15 nodes, 1 to 8 cores, disks of 1 to 4 units, exponential shard sizes and weights) all converge in fewer moves than they have replicas.

## Oscillation

Two sources, both found by reading:

- **Weights lived in the controller's memory.** A new controller started with all rates at zero, evened the replica counts, and undid that as its averages rose. Weights are now in the map, and a controller changes none for its first 2 minutes.
- **Weights changed at every survey,** and the hysteresis was half of one shard's weight against the summed noise of 30 to 120 shards. A weight now changes only by more than 25%.
  With four shards at ten times the rate, and exponential noise on every 10 s sample, the model makes at most one move in the second hour.

The write rate's share of a weight rose from a quarter to half, since size now has a goal of its own.

## Stalled moves

Progress is a new minimum of the learner's lag. An advancing match index was rejected: a learner slower than the writes advances forever. One large segment on a slow link looks like a stall too, so each retry of a shard doubles the timeout.

**The process test found a second fault.** With the target cut off from all but the leader, a move of the leader's own replica handed leadership to the target. Among four voters it could not win, the old leader
was elected again and repeated the transfer, and a write failed with "no leader is reachable". The second attempt now goes to an old voter.

## Left

Memory is not a capacity: nodes are taken to have the same memory per core. Query load is not part of a weight. One shard hotter than a node cannot be split.

## Regrowth after a forced recovery

On a starved machine, small replicas were rebuilt at one per second. No timer was found: a move is about ten sequential commits and calls, and four ran at once. Shards with one replica now get 16 moves at once, and the wait for a learner
grows by a quarter instead of doubling. With three nodes sharing one core with three busy loops, 122 replicas then took 11 s instead of 20 (one run each, both changes together).
