# One failed connection ended a listener

**Found by** a model's reading of the code. It was reproduced in a test only.

**Cause.** `net/http` stops serving at any error of `Accept` that is not marked as temporary. That included a failed `epoll_ctl` for one new connection, and `ENOMEM` from `accept`. The node then ran on without its peer listener.

**Fix.** Every error but that of a closed listener is temporary, so the server logs it, backs off and continues.

**Test.** `TestFailedConnectionDoesNotEndTheServer`.
