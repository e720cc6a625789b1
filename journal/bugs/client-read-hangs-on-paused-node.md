# A read of the Go client hung if its node was paused in mid-answer

**Found by** an independent model's test on real processes. `Readings` without a deadline yielded neither a result nor an error for as long as the pause lasted.

**Cause.** `cluster.call` stopped its watchdog when the response header arrived.

**Fix.** The watchdog also starts when a read of the body has blocked for 10 s. As before, it aborts only if the node ignores pings while another answers. The same read ends with an error after 11.5 s.
The header's delay of 0.5 s was rejected without a trial: a started read is not retried, so a pause of 2 s would fail reads that used to complete.

**Test.** `TestStalledAnswerIsAbortedOnlyIfAnotherNodeAnswersPings`.

**Cost.** A timer and a context per read of the body. A read no longer outlasts a pause of over 11 s. A client that reaches only one address still needs a deadline.
