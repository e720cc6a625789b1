# A wrong clock confirmed itself for a relative deletion

**Found by** an independent model's test of [the fix for a sole survivor's clock](sole-survivor-clock-raises-floors.md), on real processes.

**Symptom.** On the survivor of a forced recovery, with the clock 30 days behind, `delete --start now-1h` removed 2,736 of 2,736 readings that were 1 to 20 days old. With the clock 50 minutes ahead, `--end now-1h` removed 50 minutes too many.

**Cause.** The deletion used the time of the floors. That is a lower bound with a tolerance of an hour, and otherwise the node's own clock. A deletion needs both bounds, within a minute.
Reading the code showed the same mistake without a recovery: of two reachable clocks that differ by under an hour, the earlier one was the agreed time, and so confirmed itself.

**Fix.** A majority of the clocks must be within a minute of the agreed time. A node whose clock is the only one that answers compares it with the measured running time, in both directions.
That time counts only if it started from such a majority in the same boot. Comparing with any measured time was rejected: it omits the downtime, as does a clock that resumes from its last saved value, and without a stored reading it starts from the clock itself.

**Cost.** After a reboot, a sole survivor needs absolute times or a second node. Nothing on the path of a write or a query.

**Tests.** `TestRelativeDeletionOfTheOnlyVoterNeedsAPreciseMeasuredTime` and `TestEarlierOfTwoClocksDoesNotConfirmItself`.
