# Limits from queueing delay

## Problem

[The admission queue](admission.md) had four signals: the slots' delay, the process's CPU time, the machine's idle and kernel time, and the latency of writes. Refusals were held back.
At ten times the capacity, writes failed, a quarter of the capacity was served, and a refusal took seconds. On 48 machines the throttle refused 1 to 3% of the panels at ordinary load:
it limited the *rate* of queries whenever writes were slow, also when fewer queries could not help.

## Design

Whatever the bottleneck is, queries wait in front of it too. So their own latency, against its median at the least concurrency, sets the number in flight, as in TCP Vegas and LEDBAT.
A limit on concurrency needs no estimate of the capacity, and refuses nothing while the queries in flight are few. The same meter paces backfill by the latency of live requests.
That replaced the throttle, both utilization rules, the pacing of scans, and the holding of refused queries.
