# An eviction closed connections whose request had arrived

**Found by** an independent model's overload of three nodes on one core, with TLS and 6,000 writers at the connection limit.

**How it showed.** Writes lost their connection over 1 s after they were sent, so their outcome was unknown. Of 161 evicted connections, 3 were idle.

**Cause.** A connection counted as waiting for its client if the kernel had no input for it. Under overload, a request also waits for a thread in the buffers of TLS and of the reader.

**Fix.** It must also be blocked in the socket's read. Alternating runs lost 21, 32 and 1 such writes before, and none after.

**Cost.** In those runs, on a busy host, 3,879, 3,536 and 5,360 batches were stored before, and 2,638, 3,021 and 4,194 after. So that overload may have a fifth less goodput. The cause was not isolated.

Counting only the time that is spent in that read was not built. It would add two clock readings to every wait of every socket.

**Test.** `TestConnectionWhoseRequestIsNotReadYetIsNotEvicted`.
