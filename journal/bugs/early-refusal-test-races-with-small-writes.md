# The test of early refusals raced with its own small writes

**Found by** a test run on a busy machine: `TestEarlyRefusalOfAWriteEqualsThatOfItsHandler` reported that the handler ran twice. With nine busy loops on three cores, 18 of 96 runs failed.

**Cause.** The test kept the queue full with a write every 20 ms that declared a length of 0. Since small writes go ahead of the queue during an overload, the first such write
became its head, and the queue's delay is that of its head. Until that write had waited for 30 ms, the node refused nothing, and a request in that interval reached the handler.
Without the call of `Expedite`, 0 of 96 runs failed.

The node is unchanged. While writes are granted, the queue's length counts too. In a stall, the writes of those 30 ms queue instead of being refused at once, which breaks no promise.

**Fix.** The test runs on a `synctest` clock and in-memory connections, with waiters of their true length. Its assertions are the same.
It passed 1,200 runs under that load, and fails if the refuser lacks the path or has another message.
