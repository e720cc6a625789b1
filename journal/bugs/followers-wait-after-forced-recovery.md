# Followers answered no read after a forced recovery in mid catch-up

**Found by** the project's journal. Two scripted simulations hid it by writing enough entries; without those writes, one did not converge.

**Cause.** The survivor's received segments reflect entries that the recovery discarded. Until the new log reached their index, followers refused reads and `verify`, and no rollup or backup was written. An idle shard never got there.

**Fix.** The leader appends empty entries up to that index, 8,192 per tick. That also repairs a shard that an earlier release left in this state. A jump by an empty segment would be faster, but needs a second install path.

**Not changed.** A kept series keeps what the lost entries wrote to its expired days, or deleted from them. Those entries were committed, and the records cannot be separated.

**Test.** `TestForcedRecoveryTruncatesReceivedRollups`, without its extra writes.
