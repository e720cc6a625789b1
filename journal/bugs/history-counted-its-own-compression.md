# The recorded history counted its own compression as latency

**Found by** CI, where all three seeds of the random fault tests had writes of 5.1 to 6.0 s. **A fault of the test; fixed.**

**Cause.** The recorder compresses one write in eight, and did so after it had taken the time of the call. Each `gzip.Writer` allocates about 1 MB.
Late in the package's run, on a machine that lost half of its CPU time, that took up to 2.3 s at times. Whether the garbage collector or page faults took the time is not proved.

**Evidence.** Requests to stopped nodes reach no server. In seven such periods of the three histories, 76 of 784 refused writes took over 0.5 s, and none of 830 refused reads did.
The histories do not record which writes were compressed. At least one late write had [another cause](token-check-extends-write-timeout.md), in the server.

**Fix.** The recorder compresses the body before it takes the time. The limit of 5 s, the workload, the faults and the seeds are the same, and connecting still counts.
The recorded intervals are shorter, which makes the check of linearizability stricter.
