# Unread responses kept new clients out

**Found by** an independent model's test of the limits on real processes.

**Symptom.** 1,350 connections without a token requested a console file and never read. A node of 256 MiB then refused every new connection, for good.

**Cause.** Only the handlers of queries and backups set a write deadline, and eviction spared every connection with a complete request.

**Fix.** The socket records since when a write has made no progress. That covers every handler, TLS, and the connections that `net/http` takes over. After a minute the connection is closed.
When connection memory is full, it may be evicted after 2 s, once no idle connection is left.

**Cost.** One clock read for each write that blocks.

**Tests.** `TestUnreadResponsesMakeRoomForNewConnections`, `TestUnreadResponseTimesOut`.
