# A forced recovery kept a half-copied replica, and deleted a complete one

**Found by** an independent model's test of the runbooks on real processes.

**Symptom.** A node that had been healed away returned with 108,000 readings. The only voter with data had copied 8,000. The listing showed no newer log, `--confirm` needed no plan, and the 108,000 were deleted.

**Cause.** The plan looked at former replicas only in three listed cases: an empty survivor, a rolled-back one, and the target of a move. Each earlier bug had added one case.

**Fix.** The list of cases is gone. Every former replica competes with the kept member, and the newest log of all reported replicas is listed if it is not the kept one.
That also covers a voter that merely lags, a former replica between an intact and a damaged member, and a former replica of the metadata group, which cannot be kept but is now listed.
What a recovery gives up is also [set aside](../replica-removals.md).

**Cost.** None outside the command.

**Test.** `TestForcedRecoveryComparesEveryFormerReplica`, of whose seven cases five failed.
