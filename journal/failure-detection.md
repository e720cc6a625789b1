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

## Calls between nodes

**Problem.** Each call had its own constant. On starved nodes `status` showed running nodes as down, and a read left a slow node after 1 s for one that was as slow. A paused relay, on the other hand, held a lookup for 2.5 s.

| Option | Verdict |
|---|---|
| The replicas' detector above | Not built. It knows only the leaders of local replicas, and lives behind the Host's mutex |
| Any frame from the peer restarts the timeout | Rejected by reading. After a one-way cut the peer's pre-votes keep arriving, so every read would wait for the upper limit. Frames double the timeout instead |
| Probes alone | Rejected by reading. A probe waits in the same run queue as the call, so the first late call would still fail |
| **Probes, frames, the last round trip, and a timeout that counts in steps** | Chosen: `transport.Watch`. A call that ends within an eighth of its timeout costs one timer, as before |

A late probe is repeated once, and only the second round trip counts. Otherwise a node that has just resumed would get a long timeout for its next pause.
The read confirmation's 750 ms became 3 s, since a cut-off leader steps down by itself. Handshakes by address keep their fixed second: they have no node to watch.

## Elections under overload

Twelve nodes on one core: `fleet` with 10,000 turbines at 1 M/s, a burst to 6 M/s, and 300 dashboards, for 22 to 30 s. Writes collapse in most of these runs, with every version and to a different depth, so only the counts of zero say much. One run per row.

| Version | New leaders | Statuses with a node down |
|---|---|---|
| Before, three runs | 0, 13, 15 | 0 of 42, 10 of 19, 1 of 27 |
| [Verdicts on slow leaders](slow-nodes.md#judged-by-peers), first form | 31 | 13 of 27 |
| With the detector for calls | 30 | 0 of 25 |
| With a limit on the reference latency | 75, none by a verdict | 0 of 16 |
| **With a longer election timeout while most peers answer late** | 0 | 1 of 26 |

The elections of the fourth row came with connections that the kernel ended because their starved receivers had read nothing for 2 s. So under overload a reset no longer starts an early election.
The cost: a node that really fails during an overload is replaced after up to 3.75 s.
