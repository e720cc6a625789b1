# The 503 at the connection limit ended in a reset

**Found by** an independent model's test of a node at its connection limit. Release 0.6.0 has the bug too.

**How it showed.** All 427 refused clients read the status, and then got `ECONNRESET` in the body, so they took a rejected write for one of unknown outcome.

**Cause.** The response had no `Content-Length`, and closing a socket with an unread request sends a reset.

**Fix.** It has that header (`TestRunningRequestsAreNeverEvicted`).
