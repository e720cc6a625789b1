# A clock jump on a single node expired data early

**Found by** a model's review of the retention design, and recorded in retention-floors.md.

**Cause.** A single node has no second clock, and the only guard was a step of at most 7 days.

**First fix.** The node compared its wall clock with the monotonic one, and paused. A jump across a restart looked like a shutdown, and could still cost the oldest day.

**Fix.** The node keeps a lower bound of the true time in `retention-clock`: the last confirmed time plus the running time since. Within one boot ID, `CLOCK_BOOTTIME` also measures the time between processes.
While the clock is over an hour ahead of that bound, floors follow the bound instead of pausing, so an unattended disk does not fill.

**Rejected.** Counting the uptime of a new boot: a container can get a new boot ID while the host's uptime continues. Lowering the bound to the wall clock: one boot in 1970 would stop retention.
Trusting the first clock without a file: the restart of an upgrade would stay unprotected.

**What remains.** A jump of up to an hour is accepted, like the skew within a cluster. A shutdown cannot be told from a jump, so it delays expiry.

**Cost.** One synced write per minute on a single node with retention. Shutdowns that total over an hour, and the upgrade (by under a day), delay expiry until `retention set --confirm`.

**Test.** `TestClockJumpOfASingleNodePausesRetention`, whose earlier version required the early expiry after a restart, and `TestSingleNodeExpiresByRunningTimeAfterReboots`.

**A regression.** The time was first recorded 2 s after a start, or 12 s if no majority answered then. A survivor on an earlier disk could not set a retention period, which an earlier test of tiering showed.
The first attempt is now after 50 ms, and its retries back off (`TestSurvivorOfAYoungClusterCanSetAPeriod`). A disk of an earlier release has no record, so it still needs a second node.
