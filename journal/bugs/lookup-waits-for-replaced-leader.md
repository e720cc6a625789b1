# A lookup kept waiting for a replaced metadata leader

**Found by** an independent model's test on real processes. The metadata group's leader was paused at the end of a slow upload to a node that had not cached the turbine's route.
The write got 503 after 2 s: "a new turbine has no shard yet".

**Cause.** A node has one lookup in flight, and that waited for `callTimeout`, 2.5 s, although another leader had been elected.

**Fix.** While a lookup is unanswered, the node asks every 100 ms who leads, and cancels the call once another node answers as the leader.
The caller handles that like a timeout, so no new sequence of events is possible. A leader that is only slow keeps its call. The same write gets 204 after 0.8 to 0.9 s.

**Test.** `TestOnlyALookupOfAReplacedLeaderIsCanceled`. The simulation has its own `Environment`, and does not run this code.

**Cost.** A timer per lookup, and leader queries during one that takes over 100 ms.

**A paused relay** held a lookup for the same 2.5 s above 16 nodes. No election tells a paused relay from a slow one, and leaving slow relays sooner adds the load that [relays prevent](../shard-assignment.md).
The [failure detector for calls](../failure-detection.md#calls-between-nodes) does: a relay that answers no probe for 750 ms is left, and one that answers keeps its call. `TestLookupLeavesAPausedRelay`.
