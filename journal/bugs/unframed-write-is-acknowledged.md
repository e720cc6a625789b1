# A write without a length got 204 and stored nothing

**Found by** an independent model's test with a raw socket.

**How it showed.** A POST with lines, but with neither `Content-Length` nor chunked encoding, got 204. A native route ignored such a form in the same way, and used only the parameters of its URL.

**Cause.** HTTP/1 defines such a request to have no body, so it was an empty write.

**Fix.** It gets 400. `curl -X POST` sends the same header for a write that is really empty. curl adds a `Content-Type` to any data, so its request without one still gets 204.
A native route refuses only a request that declares a form. Waiting for bytes after the header was rejected: a modem can send them seconds later, and would get 204 again.

**Cost.** One comparison per write. Another client that omits `Content-Length` from an empty write now gets 400.

**Tests.** `TestWriteWithAnUnframedBodyIsRefused` and `TestUnframedFormIsRefused`. `serveWrite` now sets the header that a real request has.
