# A clock jump on a single node expired data early

**Found by** a model's review of the retention design, and recorded in retention-floors.md.

**Cause.** A single node has no second clock, and the only guard was a step of at most 7 days.

**Fix.** The node compares its wall clock with the monotonic one, and pauses retention once it has gained an hour, until the operator confirms or corrects it. The step without confirmation is 1 day there.

**What remains.** A jump across a restart looks exactly like a shutdown. It can cost the oldest day.

**Cost.** A single node that was off for two midnights, or suspended for over an hour, needs `retention set --confirm` before it expires more.

**Test.** `TestClockJumpOfASingleNodePausesRetention`.
