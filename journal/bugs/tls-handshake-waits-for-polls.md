# A TLS handshake waited for the polls

- **Found by** an earlier check, and listed as a known issue.
- **How it showed.** On a node that holds writes, the first request of a TLS connection could wait for the whole batch delay.
- **Cause.** Such a node reads its clients three times per delay, and each of the client's two flights waited for a poll of its own.
- **Fix.** The first two waits of a client socket wake the process at once. That costs two `epoll_ctl` calls per connection on such a node.
- **Test.** `TestOnlyTheFirstWaitsOfASocketAreImmediate`.
