# At the connection limit, queued writes were disconnected without an answer

**Found by** an independent model's overload test with 3,000 requests in flight to a node with `--memory-limit 512MiB`.

**Cause.** Only a request whose body had been read was protected from eviction. A queued write leaves its body in the socket, so after 1 s it counted as a slow client.
So did a connection whose request had arrived, but whose goroutine had not run yet. And the victim was closed by a new goroutine, before which another request could arrive.

**Fix.** The time in which a handler does not read its body is no wait for the client, for up to 10 s at a stretch. The time within reads still adds up, so a slow upload is evicted.
A connection with unread input is spared, unless its header is large or its response is stalled. The TCP socket of a victim is closed at once, so over TLS without an alert.

Requests that lost their connection over 0.9 s after they were sent fell from 6,671 to 0. With three nodes on one core they fell from 9,768 to between 0 and 19, which were not traced.

**What remains.** An idle connection can be closed while its client sends the next request, as with any HTTP server.

**Tests.** `TestQueuedRequestsWithUnreadBodiesAreNotEvicted`, `TestConnectionWhoseRequestIsNotReadYetIsNotEvicted`.
