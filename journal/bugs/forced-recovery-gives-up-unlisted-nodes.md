# A forced recovery gives up nodes that its plan cannot name

**Found by** a model's review, and shown on real processes by an independent model. **Open.**

**Symptom.** While n3 is down, n4 to n6 join, n1 and n2 are removed, and a write is acknowledged. n3 returns while n4 to n6 are stopped. The plan gives up only n1 and n2. After the confirmation the write is gone, and n4 to n6 exit when they return.

**Why no plan can name them.** n3's disk, and every message that it gets, are the same as if n1 and n2 had died when n3 stopped. A forced recovery exists for that case, so it cannot be refused. The names n4 to n6 are on no reachable machine.

**Why their return cannot undo it.** The new epoch reuses log indexes and series IDs, so the two logs cannot be merged, and letting the returning nodes win would discard the writes acknowledged since.
Undoing only a recovery that has had no write yet was rejected: collectors write within a second.

**What was done.** Nothing is destroyed. The returning nodes keep their directories, and the manual now says how to start them apart from the cluster and export the data; that returned the lost write on real processes.
A listing that recovers the metadata group beside unreachable nodes says that later nodes are given up too.

**Test.** `TestKnownIssuePlanLacksNodesThatOnlyUnreachableNodesKnow`.
