# The recorded history counted its own compression as latency

**Found by** CI, where all three seeds of the random fault tests had writes of 5.1 to 6.0 s. **A fault of the test; fixed.**

**Cause.** The recorder compresses one write in eight, and did so after it had taken the time of the call. Each `gzip.Writer` allocates about 1 MB.
Late in the package's run, on a machine that lost half of its CPU time, that took up to 2.3 s at times. Whether the garbage collector or page faults took the time is not proved.

**Evidence.** Requests to stopped nodes reach no server. In seven such periods of the three histories, 76 of 784 refused writes took over 0.5 s, and none of 830 refused reads did.
Other runs failed for [another cause](token-check-extends-write-timeout.md), in the server.
With only that one fixed, a run on the overloaded machine timed each write twice. The recorder reported nine of 5.0 to 6.1 s, while none took over 4.8 s from the end of its compression.

**Fix.** The recorder compresses the body before it takes the time. The limit of 5 s, the workload, the faults and the seeds are the same, and connecting still counts.
The recorded intervals are shorter, which makes the check of linearizability stricter.

**Checked by** an independent model. It replayed the seeds to find the compressed writes: eight of CI's nine late writes were compressed, two of them by an approximate match, and the ninth probably was. No uncompressed write took over 4.44 s.
Behind a proxy that delayed answers by 5.05 s, the changed test reported all of them, compressed or not.

**What remains.** In that run, with about 300 runnable threads on 32 cores, the test process itself stalled for up to 1.1 s before a dial. The margin over a write's timeout is 1.3 s, so the test still needs a machine without other load.
