# accept_partial=false stored some lines at the series limit

**Found by** a model's review of the design, and reproduced by an independent model's test of clients with a paused leader.

**How it showed.** Every shard's check passed. Another client then took the last free series of one shard, and the request ended as a partial write.

**Cause.** A check reserved nothing.

**Fix.** A leader holds the room that a check has found until the write is appended, the request is refused, or 4 s have passed. Other writes that need that room wait, as they do for uncommitted entries, and are not refused for it.
The room that the same request holds on the node's other shards does count as used. Otherwise a request that fits into each shard, but not into the node, would time out at every attempt.

Exempting a checked write from the limit would have survived a change of the leader. But any number of concurrent checks would then pass for the same room, and the limit protects the node's memory.

**Cost.** A refused request without a batch ID takes one more round trip, which frees its room. At the limit, an abandoned check delays other new series for up to 4 s.

**What remains.** The room is held in the leader's memory, so a new leader does not know it. A floor that rises between the check and the write, or a selector that is removed, also still gives a partial write, which says so
(`TestKnownIssueFloorRisesBetweenTheCheckAndTheWrite`). Closing both needs a logged reservation, which is a two-phase commit; a floor that waits for checks would never rise during a backfill.

**Tests.** `TestCheckHoldsItsSeriesUntilItsWrite`, `TestCheckIsRefusedForTheRoomOfItsOwnRequest`.
