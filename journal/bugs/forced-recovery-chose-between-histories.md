# The runbook for a diverged replica ended with the data of an old disk

**Found by** an independent model that followed the runbooks on real processes.

**Symptom.** Two nodes returned on old disks, and the third became `diverged`. Emptying one node at a time, as runbook 6 said, left the shards without a leader.
The forced recovery then kept the other old disk, and gave up 80 acknowledged readings.

**Cause.** The plan keeps the newest log. Between two histories, that is only the one with more elections.

**Fix.** A forced recovery refuses while a shard has a diverged replica and another with data, and names both sides. The runbook and `status` now say to stop all nodes with old disks first.

**Rejected.** Preferring the diverged replica. If the current node has the higher term, it wins the election, and the old disks diverge. Once one of them is emptied, the reports of both cases are alike.

**What remains.** A replica forgets at a restart that it has diverged, until it meets the other history's leader again. A recovery in that state keeps the newest log, and sets the other aside.

**Cost.** The operator must stop one side. The earlier steps now end at the refusal, with all data intact; the new ones returned the 80 readings on real processes.

**Test.** `TestForcedRecoveryDoesNotChooseBetweenTwoHistories`.
