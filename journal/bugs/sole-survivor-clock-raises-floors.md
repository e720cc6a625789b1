# The clock of a sole survivor removed all data

**Found by** an independent model's test of the runbooks, with the clock of one process 400 days ahead.

**Symptom.** After a forced recovery of the metadata group, the runbook's `retention set --confirm` moved both floors into the future. 1,440 readings became 0, and live writes got 400 for good.
On a single node, any confirmed change of a period or a selector did the same.

**Cause.** The agreed time came from the metadata group's nodes, of which one was left. Every `--confirm` counted as a confirmation of the clock.

**Fix.** If the group has one node, all nodes that answer take its place. If no second one answers, the floors follow the measured running time, as on a [single node](single-node-clock-jump.md), and no command overrides that.
The group's nodes store the agreed time for this case. A relative deletion has [a stricter rule](relative-deletion-confirms-own-clock.md). On a single node, only a `retention set --confirm` without a change confirms the clock.
[retention-floors.md](../retention-floors.md#one-clock) has the options.

**Cost.** On each node of the metadata group, one reading of the clocks and one synced write every 10 minutes. Nothing on the path of a write or a query.

**Tests.** `TestWrongClockOfTheOnlyVoterRaisesNoFloor`, `TestFirstPeriodOfTheOnlyVoterNeedsARecordedTime` and `TestConfirmedChangeDoesNotConfirmTheClockOfASingleNode`.
