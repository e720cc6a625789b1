# A repair waited 15 s for a paused peer

**Found by** an independent model's test of damaged replicas, on real processes.

**Cause.** A repair asks the members in turn, and its request for a file's description had the timeout of a whole chunk.

**Fix.** That request has 2 s, until each peer has failed once. Later rounds keep 15 s, so that a slow link cannot prevent the repair.
A peer that pauses in the middle of a download still costs 15 s.

**Test.** `TestRepairWaitsLongOnlyAfterItHasAskedEachPeer` failed before.
