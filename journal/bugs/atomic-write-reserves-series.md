# accept_partial=false stored some lines at the series limit

**Found by** a model's review of the design, and reproduced by an independent model's test of clients with a paused leader.

**How it showed.** Every shard's check passed. Another client then took the last free series of one shard, and the request ended as a partial write.

**Cause.** A check reserved nothing.

**Fix.** A leader holds the room that a check has found until the write is appended, the request is refused, or 4 s have passed. Other writes that need that room wait, as they do for uncommitted entries, and are not refused for it.
The room that the same request holds on the node's other shards does count as used. Otherwise a request that fits into each shard, but not into the node, would time out at every attempt.

Exempting a checked write from the limit would have survived a change of the leader. But any number of concurrent checks would then pass for the same room, and the limit protects the node's memory.

The first fix was incomplete, as an independent model's test with 12 concurrent writers showed: 8 or 16 of 24 lines were stored when series filled their share of `--memory-limit`.
That limit is per node, and leaders on other nodes fill the same catalogs without knowing of the hold. A part may now always use the bytes that are held for it.
A leader's holds together fit into the room that was free at their checks, so each leader can exceed the limit by at most that room, as leaders that admit series at the same time already could.

The same test then got 503 for 60 s. The likely cause is a deadlock: two requests each hold room on one node and wait for the other's, and every retry renews the holds.
So a check now waits for a hold that is older than 0.5 s only if that request has a lower hash. Otherwise it fails with 503, and its request frees its holds.

**Cost.** A refused request without a batch ID takes one more round trip, which frees its room. At the limit, an abandoned check delays other new series for up to 4 s.

**What remains.** The room is held in the leader's memory, so a new leader does not know it. A floor that rises between the check and the write, or a selector that is removed, also still gives a partial write, which says so
(`TestKnownIssueFloorRisesBetweenTheCheckAndTheWrite`). Closing both needs a logged reservation, which is a two-phase commit; a floor that waits for checks would never rise during a backfill.

**Tests.** `TestCheckHoldsItsSeriesUntilItsWrite`, `TestCheckIsRefusedForTheRoomOfItsOwnRequest`, `TestCheckedPartIsAdmittedAfterAnotherLeaderFillsTheMemory`, `TestOnlyTheCheckWithTheHigherHashWaitsForAStalledHold`.
