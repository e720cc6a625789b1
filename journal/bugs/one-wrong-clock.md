# One wrong clock deleted objects, ended tokens, hid readings and stopped tiering

**Found by** an independent model's test of the operator's commands, with the clock of one process shifted.

| Clock of one node of three | Symptom |
|---|---|
| 2 days ahead | Its shards deleted replaced objects within the grace period |
| 2 hours ahead or behind | A token change at that node ended a rotated token's overlap on all nodes, and collectors discarded batches on 401 |
| 2 hours behind | `latest` and `silent_for` gave old values with 200, and `status` was healthy |
| A day ahead for 10 s | A retry delay of 5 s lasted a day |
| A year ahead during one flush | That segment never became due, and blocked all later uploads |

**Cause.** Only retention asked other nodes for the time. Tiering kept its delays as Unix seconds.

**Fix.** `cluster/clock` keeps two bounds of the true time from a majority of the metadata group's clocks, and advances them with the monotonic clock.
A grace period or an overlap starts at the upper bound, and has ended once the lower one is past it. Queries, lines without a timestamp and the stores use the node's clock, clamped to the bounds.
`status` names a node that is over a minute outside them. A delay ends if the time steps to before its start, and a segment with a flush time in the future is due ([since corrected](cluster-time-regressions.md)).
The last two rules also cover a single node, and a majority of wrong clocks.

**Rejected.** Retention's agreed time, the earliest of a majority within an hour: with one node down, a clock that is 50 minutes behind would have moved the `now` of correct nodes.
Refusing queries at a node with a wrong clock: the right time is known, so the answer can be right.

**What remains.** Between a start and the first reading of the clocks, queries and lines without a timestamp use the node's clock. The pins and pending manifests of a backup's bucket expire by the command's clock.

**Cost.** Three or five small calls per node and minute, and an atomic load and some arithmetic per request. After a start, uploads wait until a majority of the metadata group's nodes has answered.
`token rotate` with an overlap fails while the clocks have no majority.

**Tests.** Package `cluster/clock`, `TestOverlapFollowsTheMajorityOfClocks`, `TestClocksWithoutAMajorityNeitherStartNorEndAnOverlap`, `TestWrongClockShortensNoGracePeriod`,
`TestFailedJobIsRepeatedAfterTheClockStepsBackward`, `TestSegmentWithAFutureFlushTimeIsUploadedWithItsSuccessor` and `TestStatusNamesTheNodeWithAWrongClock`.
