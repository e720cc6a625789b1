# Held refusals arrived after more than 5 s

**Found by** an independent model's overload test: three nodes on one core, 2,600 batches of 100 KB a second, and clients that never retry.

**Cause.** A refusal was held for 3.5 s from the time at which its goroutine first ran. With thousands of runnable goroutines, it also waits for a thread before that, after the hold, and to discard the body.
Since [refusals are held for the whole overload](../retry-avalanche.md), most of them took that long.

**Fix.** A hold sleeps in steps of 500 ms and measures their overrun. It ends earlier by three times the node's longest overrun within 5 s, but lasts for at least 1.7 s.
A node that schedules promptly holds for 3.5 s as before, and the rule for which refusals are held is unchanged.

| Load average 170, each row one run | Refusals over 4 s | Longest answer | Acknowledged |
|---|---|---|---|
| No retries: before holding was extended | 6% | 5.1 s | 14,900 |
| No retries: before this fix | 42% | 5.6 s | 15,200, while 9,800 queued writes were [evicted](queued-writes-were-evicted.md) |
| No retries: after | 6% | 6.4 s | 12,700 |
| The same again | 0.1% | 4.3 s | 11,700 |
| 2,200 a second with retries: before | 8% of 14,000 | 5.5 s | 18,300 |
| With retries: after, at the same time | 3% of 16,000 | 5.2 s | 18,600 |

With a load average of 40, two more alternating runs without retries had longest answers of 4.0 and 3.6 s, against 4.0 and 4.5 s before. They acknowledged 12,800 and 18,700 batches, against 17,000 and 10,500.
At 1,900 a second, with a generator on one core, the longest were 5.1 and 3.7 s, against 3.9 s twice. So the noise hides any effect on the goodput, and on the single longest answer.

| Option | Result |
|---|---|
| Also time a `runtime.Gosched`, since a timer bypasses the global run queue | The same delays of 200 to 450 ms. Not kept |
| A fixed hold of 2.5 s | Not run. It adds 40% to the refusals of retrying clients on every node |
| Holding does not renew itself | Not run again: the journal has 2.96 against 3.23 M/s for it |

**Wrong guess:** that the node causes all of the delay. With the generator on one core of a busy machine, clients waited for 8 to 9 s with this fix and before holding was extended, while no hold ended later than 3.3 s after its start.

**What remains.** The time in the kernel's accept queue, and a stall of the process, are not deducted. On a starved node some answers still take over 4 s, acknowledgments too.

**Test.** `TestHeldRefusalLeavesTimeForTheSchedulingDelay`.
