# A new cluster was ready before its metadata group could survive a failure

**Found by** a CI run of `TestForcedRecoveryOnANodeWithAnOutdatedMapKeepsTheNewestLog`. It did not recur in the next 32 runs, 24 of them on the same build.

**How it showed.** Three founders were ready, and one was killed 270 ms after the cluster's creation. No controller had started. The other two had no metadata leader for 90 s, so no node could join.

**Cause.** Since 02135d85 a founder does not read its placement from the controller, so `/ready` no longer implied that one had started. Why the two survivors elected no leader is **not known**.

**Fix.** A founding member of the metadata group is ready only after one linearizable read of the map. Other nodes make no such call, so the cost does not grow with the cluster.

**Still open.** The stall itself, if a founder dies before that. It has no deterministic test, and neither has this fix.
