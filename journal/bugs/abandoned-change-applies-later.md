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

**A regression,** found by a third model: with that option in `defaults`, a write whose client half-closes got 400 from haproxy although it was stored. The backends of writes now turn it off: `TestHAProxyAnswersAWriteAfterAHalfClose`.
Setting it only in the backend of admin changes had no effect with haproxy 2.6.

A fourth model found that this left out `directory rebuild`, and queries, which a node still evaluated 14 s after their client had left. Every path under `/api/v1/` except the writes now uses the backend that has the option: `TestHAProxyCancelsAnAbandonedQuery`.
**Cost.** haproxy cannot distinguish a half-close from a close, so it also ends the query of a client that half-closes.

## haproxy answered 400 when a node paused

**Found by** an independent model's test of the previous fix. All 29 half-closed writes that reached a paused node got 400, on which a collector discards its batch. None was stored. With the sample of 3d44c85, 4 of 24 did.

**Cause.** `on-marked-down shutdown-sessions` ends the stream (`DH` in haproxy 2.6's log), and haproxy chooses 400 if the client's side is already closed.

**Fix.** The frontend marks each response of a node, and changes the status of an unmarked 400 to 502. A node's 400 is unchanged, and so is that of haproxy's parser for a malformed request line or chunk.
`errorfile 400 /dev/null` also passed the reproduction, but closes the connection without a status.

**Test.** `TestHAProxyAnswers502IfANodePausesAfterAHalfClose`. **Cost.** Two rules per response, not measured. A half-closed query or admin change also gets 502.

## The commands for nodes and tokens

They still repeated an attempt of unknown outcome at the next URL and exited with 0, so a delayed `node drain` could undo a later `node activate`.

**Fix.** `node drain`, `remove` and `activate`, a confirmed `vouch` or `force-recovery`, and `token create` and `rotate` now stop as `delete` does. Its rule alone would have broken them beside a failed node, so:

- `vouch` and `force-recovery` probe `/health`. No node is ready before a recovery, so `/ready` cannot distinguish a survivor from a proxy without a running node.
- A 503 that says that the request had no effect, such as that of a starting node, still leads to the next URL. This now holds for `delete` and `retention set` too.

Listings, `token revoke` and `directory rebuild` are still repeated, because their late copies undo nothing.

**Test.** `TestNodeOrTokenChangeOfUnknownOutcomeIsNotRepeated`.

**Cost.** With several URLs, a probe before each change, and a failure where a repetition used to succeed. A paused first node costs the probe's 10 s instead of the request's minute.

**What remains.** After a reported unknown outcome, the request can take effect until its disconnect reaches the node. It can then undo a later change: `TestKnownIssueAbandonedChangeAppliesBeforeItsDisconnect`.

A node cannot distinguish such a request from that of a waiting client: the bytes are the same, and the connection is open. The command cannot withdraw it either, since it may reach no node or have been killed.
Only a condition in the request would protect later changes: the expected version of the setting, or for a deletion a log index for each shard. That needs a new parameter, which earlier nodes and existing HTTP clients lack, and was not tried.
A deadline in the request would depend on the client's clock, and would not cover a command that is interrupted before it.

The README's entry was removed with the fix of the repetition, although this part still held, and has been restored.

[Preconditions and nonces](../admin-changes.md) have since replaced the probes and the rule against repeating a change.
