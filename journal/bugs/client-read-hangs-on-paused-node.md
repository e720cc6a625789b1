# A read of the Go client waits for a paused node

**Found by** an independent model's test of the Go client: a read without a deadline blocked for 400 s after its node was paused in mid-answer.

**Cause.** The watchdog that pings a silent node stops at the response header.

**A failed attempt,** a91cbb7, also ran the watchdog once a read of the body had blocked for 10 s. That ended the read after 11.5 s.
Another model then showed that behind deploy/nginx.conf it aborted a healthy, slow read whenever a different node was paused, because the proxy passed the ping to that node. A pause of 2.5 s could abort one too.
A begun read cannot be retried, and the wait costs only time, so the change was reverted. A fix needs a signal from the node that serves the read.

**Fix.** An answer names its node in `Sensorlog-Node`. While a read of the body blocks, the client asks any node for the cluster's status every 3 s, and aborts once three answers in a row show that node as unreachable.
So the verdict is about the serving node, wherever a proxy sends the question, and a short pause aborts nothing. A question that gets no answer counts for neither side.
A node of 0.5.0 sends no such header, and its answers are awaited as before.

**Test.** `TestStalledAnswerEndsOnlyIfItsNodeIsUnreachable`.
