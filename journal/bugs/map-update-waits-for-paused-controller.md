# A map update waited for a paused former controller

**Found by** an independent model's test of forced recovery, in which one `--confirm` timed out beside paused nodes.

**Symptom.** On a node outside the metadata group, the command recovered that group, and failed 10 s later with "no data shard was recovered". It repeated in 3 of 3 runs once the paused nodes included the controller.

**Cause.** The first attempt of every map update went to the cached leader, with the timeout of the whole update. Node, token and retention commands share that code.

**Fix.** Every attempt first has the leader confirm itself.

**Wrong guess.** That the observations, each of which waits a second for a paused node, had added up. They take 6 to 7 s, and the command has a minute.

**Test.** `TestMapUpdateDoesNotWaitForAPausedFormerController`.

**Cost.** One more round trip per map update.
