# A connection outlived its certificate

**Found by** an independent model's test of real processes with a certificate that expired during the run.

**Symptom.** The node kept its connections and its shards. Nodes that needed a new connection to it answered 503, and `status` did not name the certificate.

**Cause.** TLS checks a certificate only in the handshake, and heartbeats keep a frame connection open for ever.

**Fix.** Each frame, call and exchange that a node receives is checked against the first expiry in the peer's chain and its own certificate. After it the connection closes, so the node fails like any other, and its shards elect new leaders.
A check on receipt needs no timer, and follows a change of the clock. `status` names a node whose handshake fails for that reason.

**Cost.** With TLS, one read of the clock per frame or request. Certificates that expire together now stop the cluster at that moment, where it used to work until it needed a new connection.

**Tests.** `TestFrameConnectionEndsWithItsCertificate`, `TestIdleCallAndExchangeConnectionsEndWithTheirCertificate`, `TestStatusNamesTheNodeWithAnExpiredCertificate`.
