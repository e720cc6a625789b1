# An export waited for a paused node without limit

**Found by** an independent model's reproduction on real processes. It ignored `--timeout` and the other nodes.

**Cause.** Only the node enforced the timeout.

**Fix.** After 5 s without data the command pings the node, and gives it up after 20 s without an answer. No wait exceeds `--timeout` by more than 10 s. A deadline alone would have left a default export waiting for 24 hours.

**Test.** `TestStoppedNodeEndsARequest` and `TestSlowNodeThatAnswersPingsIsAwaited`.
