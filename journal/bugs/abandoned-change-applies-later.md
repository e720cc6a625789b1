# A resumed node applied a deletion or a retention period that its client had abandoned

**Found by** an independent model's test of the operator's tools, behind `deploy/haproxy.cfg`.

**How it showed.** haproxy passed a change to a paused node, and ended the request after 5 s with 502. `delete` repeated it at its next URL and exited with 0. The range was written again.
The node resumed and applied its copy: 0 of 100 acknowledged readings remained. In the same way a period of `forever` went back to `30d`.

**Causes.**

- The server watches a keep-alive connection for a disconnect only after 250 to 500 ms, and net/http does so on another goroutine. These requests take 10 to 80 ms, so their contexts were still live.
- `delete` refused a repetition only if the node missed its pings. A proxy's 502, a broken connection and a 503 were repeated without a word.

**Fix.** Every audited change gets a context that polls its socket for a disconnect whenever it is consulted: before the handler, before each call to the controller, and between a deletion's count and its proposal.
`delete --confirm` goes to the next URL only if it got no connection. So that a cut-off first node does not fail it, it starts with a ready node.

**Not chosen.** An ID for each deletion would also cover a node that pauses between its last check and its proposal, or a disconnect that arrives late. It needs a new command format and a new parameter.
In those cases the command has reported an unknown outcome, after which the guarantees allow a later effect.

**Cost.** A client that half-closes its connection after a change gets 503. `delete` with several URLs now fails where its repetition used to succeed.

**Tests.** `TestChangeWhoseClientHasDisconnectedIsNotApplied`, `TestDeletionIsRepeatedOnlyIfItWasNotSent`.

## The first fix was incomplete

Another independent model found that haproxy keeps a node's connection open after its client has left, and that `retention set` still repeated an attempt at the next URL. I had guessed that the check on the node made that repetition safe, but a paused proxy delivers the request later on an open connection.
The sample now has `option abortonclose`, and `retention set` stops as `delete` does: `TestProxiesPassOnADisconnect`, `TestRetentionChangeOfUnknownOutcomeIsNotRepeated`.

The commands for nodes and tokens still repeat. A late copy of those is dropped only if its disconnect has arrived.

**A regression,** found by a third model: with that option in `defaults`, a write whose client half-closes got 400 from haproxy although it was stored. The backends of writes now turn it off: `TestHAProxyAnswersAWriteAfterAHalfClose`.
Setting it only in the backend of admin changes had no effect with haproxy 2.6.

A fourth model found that this left out `directory rebuild`, which is now included, and queries. Those run on as they did before (`TestKnownIssueHAProxyKeepsAnAbandonedQuery`). Exempting only the write paths was not tried.
