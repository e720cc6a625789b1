# A rebuild during an upgrade let a retry bring deleted readings back

**Found by** an independent model's reproduction on real processes.

**Cause.** A node forwarded the request to a metadata leader of 0.3.0, whose rebuild forgets the shards of deleted turbines, and with them their batch IDs.

**Fix.** A node refuses the request with 409 below format version 3. A request that goes to a node of 0.3.0 itself cannot be stopped.

**Test.** `TestRebuildIsRefusedWhileANodeMayRunVersion2`.
