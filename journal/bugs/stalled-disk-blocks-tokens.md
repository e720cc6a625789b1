# A stalled disk blocked token changes and the status

**Found by** an independent model's test with a frozen file system.

**Symptom.** The node stayed ready, and a revoked admin token deleted data through it. New tokens and the status got no answer.

**Cause.** `Agent.install` wrote the map to disk under the agent's mutex, before it published it.

**Fix.** The map is published at once, and `fileSaver` writes the latest one in the background, as it does the `stale` file. What relied on the order now waits for the saver: creating, dropping or force-recovering a replica fails on a stalled disk, and the node that changes a record waits up to 3 s, so that it still knows its own token after a kill.

**Cost.** A node that is killed within milliseconds of a push starts with the previous map, as one that missed the push does.

**Test.** `TestStalledDiskDelaysNoMap`, whose first `install` never returned before.
