# A TLS connection past the limit gets no 503

**Found by** an independent model's test with 700 writers on a node of 256 MiB whose peers were down. **Open; no fix tried.**

The manual promises 503 to a connection that does not fit in `connections`. With TLS, `refuseConnection` closes it instead, so the client gets an EOF or a reset.
Nothing is stored, and clients retry after both. A status would need a handshake, and so the memory that the limit has just refused.

**Test.** `TestTLSConnectionPastTheLimitIsClosedBeforeItsHandshake` asserts this as the documented behavior.
