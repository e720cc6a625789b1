# The Go client wrote to an abandoned cluster, or stopped delivering

**Found by** an independent model's tests of the client on real processes.

## Writes to the old cluster after a restore

**Symptom.** After a proxy had been switched to a restored cluster, the old one acknowledged the client's writes for 27 s.

**Cause.** Writes go to advertised leaders, and only the refresh of the leaders asked the URLs, every 30 s.

**Fix.** `renewSelection` asks the URLs in the background after 2 s, and a write waits for their answer once the last one is 3 s old. A shorter background interval alone would still send a rare writer's first batch to the old cluster.

**Cost.** One small request per URL every 2 s, while the client writes and knows addresses beyond its URLs. A write after 3 s without one takes one more round trip, or up to 1.5 s if a URL is silent.
The old cluster can still acknowledge for 3 s, or while the URLs do not answer. Only a question before every write, or stopping that cluster, prevents that.

**Tests.** `TestWriteAfterAPauseGoesToTheRestoredClusterThatTheURLNames`, `TestWritesContinueWhileTheURLIsSilent`.

## A URL that is cut off from its peers

**Symptom.** No write succeeded in 45 s, although the client knew the two other nodes.

**Cause.** Retries, routes and the refresh of the leaders all preferred a URL that is up, and a node that answers 503 is up.

**Fix.** `selectNode` ranks a node last for 30 s after a 5xx or an unavailable shard. If all nodes are like that, they take turns.

**Test.** `TestClientLeavesAURLThatIsCutOffFromItsPeers`.

## Spooled batches outside the scope

**Symptom.** After 16 batches outside the token's scope, a client with a spool delivered nothing more, also after a restart.

**Cause.** It took a scope's 403 for a wrong token, so each such batch kept one of the `MaxInFlight` slots.

**Fix.** Such a batch fails, is reported, and stays as a `.failed` file. After an attempt with an unknown outcome, its ID is canceled first.

**Rejected:** retrying it without a slot. Every later batch that overlaps it would wait for good, and the spool would fill.

**Cost.** With another farm's token, all batches become `.failed` files, which must be renamed. If the scope refuses a batch's routes, nothing can be canceled, so a delayed attempt under an earlier, wider token can still store it, once.

**Test.** `TestSpooledBatchesOutsideTheScopeHoldBackNoOthers`.
