# The main job on 48 and 1,000 machines

## Questions

Local processes share one kernel, one clock and a loopback without delay. They cannot answer these:

1. On 48 machines, does the new [holding rule](batching.md#when-holding-pays) halve the median write, at the same CPU time? Are panels still refused in the first seconds?
2. Do about 1,000 machines [form](cluster-formation.md) within a minute, stay ready, and idle at under 2% of a core?
3. From an empty cluster, do 300,000 turbines pass the [metadata leader](metadata-leader-load.md) without a write over 1 s?
4. Do they carry 40 M readings/s with a burst to 100 M/s while 5% fail, to a completed data check? At which load do they break, and why?
