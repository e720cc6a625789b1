# A full directory hid a turbine from a read

**Found by** seed 364 of 1,500 directory simulations: a read by turbine visited no shard, and lacked an acknowledged reading.

**Cause.** A deleted turbine without a farm had been written again through a cached route. A node merged a read's lookup with a write's for the same key. The full directory refused the write, and the read took that for absence.

**Fix.** A lookup without a farm is always answered for an assigned turbine.

**Test.** `TestFullDirectoryStillAnswersForADeletedTurbine`.
