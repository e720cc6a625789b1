# A request on a new TLS connection waits for two or three polls

**Found by** an independent model's test on real processes. Beside 600 writes/s and with `--batch-delay 240ms`, the upper quartile of a read rose by 112 to 127 ms with TLS 1.3,
and by 175 to 190 ms with TLS 1.2. The documented limit is a third of the delay, 80 ms, which a reused connection met. The default implies up to 17 or 25 ms instead of 8; that was not measured.

**Cause.** A client's socket is `poller.Deferrable` from its accept, so each flight of the handshake waits for the next poll.

**Open.** No fix was tried. One would make the socket immediate until its handshake ends, which changes the event registration of every TLS connection to save at most 17 ms once.

**Test.** None. The delay shows only as latency while the event rate keeps the poller deferring, which is not reliable on a busy machine.
