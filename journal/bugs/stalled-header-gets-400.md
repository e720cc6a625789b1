# A write whose header timed out got 400

**Found by** an independent model's test of stalled requests. **Fixed.**

If a link stalled for 30 s within a header's name, the write got 400, and a collector would discard its batch. That is rare, since most headers fit one packet.

**Cause.** net/http takes over an incomplete header. After its timeout, it parses the partial line as if it were whole, and finds it malformed.

**Fix.** A timeout between two requests closes the connection first. Closing at every timeout outside a handler would be wrong: net/http also reads the rest of a body after the handler, before it sends the response.

**Test.** `TestHeaderTimeoutClosesWithoutAStatus`.

**Open.** Another model stalled requests at nearly every byte. After 4,095 or 8,191 bytes of a request line, net/http reads one byte, which the fix takes for its check of a disconnect, so the answer is still 400.
