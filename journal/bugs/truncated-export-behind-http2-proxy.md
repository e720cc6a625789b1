# A truncated export succeeded behind a proxy with HTTP/2

**Found by** an independent model's test of the supplied haproxy file, with `alpn h2,http/1.1` added to it. Release 0.6.0 has the bug too.

**How it showed.** When the serving node was killed, `export` exited with 0 and kept 569,150 of 6,000,000 readings.

**Cause.** haproxy 2.6.12 ends an HTTP/2 stream cleanly after a truncated chunked answer. The commands negotiated HTTP/2, and trusted its framing. The manual advised a proxy for HTTP/2.

**Fix.** The commands speak only HTTP/1.1, as the Go client does. The supplied file names `alpn http/1.1`, and the manual says what a proxy with HTTP/2 must do. Other programs, such as curl, are still misled by that haproxy if an operator enables HTTP/2.

**Test.** `TestTruncatedAnswerFailsBehindAProxyWithHTTP2`.
