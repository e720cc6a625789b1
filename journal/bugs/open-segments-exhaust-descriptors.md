# Open segments exhausted the file descriptors

**Found by** an independent model's reproduction on real processes, with a hard limit of 1,024.

**Cause.** Up to 8,192 segments stayed open whatever the limit, so the node could open no log file and accept no connection.

**Fix.** They get at most a quarter of the limit. Clients' connections already had at most half.

**Test.** `TestOpenSegmentsLeaveMostDescriptorsFree`.
