# Noticing a paused leader

## Problem

A killed node cost its writes 0.1 s, because its connections reset. A paused or cut-off one cost 0.68 to 0.86 s: the election timeout of 600 to 750 ms. The goal is 0.3 s.

## Options

| Option | Result |
|---|---|
| A shorter election timeout | Not tried. It also bounds check-quorum, leadership transfers and polls, and heartbeats are 100 ms apart, so a starved or idle cluster would hold elections for nothing |
| Faster heartbeats | Not tried. Wake-ups are most of an idle node's CPU time ([scale.md](scale.md)) |
| **Suspect a node by the frames that it sends anyway** | Chosen. Under load a leader's node sends each follower a frame per batch, about every 25 ms |

A suspicion does what a reset connection does: pre-votes start, and fail unless a majority has lost the leader too. It plays no part in safety. Three rules limit needless elections:

- The threshold is 175 ms, or twice the peer's longest silence of the last 4 to 8 s. A node that is often late thus gets the ordinary timeout.
- A peer that returns within the election timeout is not suspected for 5 minutes. So short stalls cost at most one needless failover per peer in that time.
- A node counts its own ticks, which it does not replay, so its own pause makes it suspect nobody.

Two followers may reach their thresholds at different ticks. If the first has the newer log, its pre-vote is refused, and so is the second's. A replica without a leader therefore campaigns at the next tick when a candidate with an older log asks it.

## Measurements

The worst acknowledgment at the fault. Three nodes of three cores on one machine, at 10 M/s, with writes to the two that stay up.

| Fault | Election timeout only, ms | With suspicion, ms |
|---|---|---|
| Paused (`bench/catch-up.sh`) | 708 | 308 on a busy machine; 188, 192, 218, 197 |
| Cut off (`bench/network-fault.sh`) | 752, 799 | 199, 233, 193, 194 |

The rule for a candidate with an older log was not measured by itself. Neither was the number of needless failovers on saturated one-core machines, nor a large cluster, where a node without a replica of the shard must also learn of the new leader.
