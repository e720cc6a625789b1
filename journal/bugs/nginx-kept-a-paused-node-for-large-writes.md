# nginx kept sending large writes to a paused node

**Found by** an independent model's test of the supplied proxy files. It was a regression of [the long timeout for large writes](compressed-large-write-times-out-behind-nginx.md).

**How it showed.** With one node paused, a collector with 1.2 MB of gzip per batch and a timeout of 5 s stored 12 batches in 30 s, and 6 failed. With the file of 0.6.0 it stored 94.

**Cause.** The client left before nginx's minute had passed. nginx counts that as no failure of the node, and closed the request, so `least_conn` saw an idle node.

**Fix.** `proxy_ignore_client_abort` for such writes. The open request steers the next ones away, and its timeout then marks the node. 1 of 117 batches fails.
A shorter timeout was rejected, because it would have to be below the client's.

**Cost.** A node no longer sees that the client of such a write has left, so it applies the write if it resumes within that minute. A write without an answer could always take effect later.

**Test.** `TestNginxAvoidsAPausedNodeAfterAnAbandonedLargeWrite`.
