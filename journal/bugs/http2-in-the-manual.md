# The manual gave limits for HTTP/2

**Found by** an independent model's test of a node with TLS.

A node never offers HTTP/2, and nothing promises it. The manual now says that nodes speak HTTP/1.1. The reproduction expects that HTTP/2 is negotiated, so it still fails: offering the protocol would be a new feature.
