# All replicas of a shard were on one host

**Found by** an independent model's test of placement on real processes.

**Symptom.** Nine nodes ran on three hosts, each with one node of each zone. Every shard had its three replicas on one host, and `status` showed no problem.

**Cause.** The planner identified a host by its zone and its name, and `status` had a notice only for zones.

**Fix.** A host is identified by its name, and a shared host and a shared zone are counted separately. Counting only the host would have stopped the separation of zones in a cluster on one machine.
The balancer repairs existing placements. `status` names a host that has a shard's majority, except in a cluster of one host on loopback addresses, which no other machine can join.

**Cost.** Machines in different zones that have the same host name now count as one, until they get distinct `--host` values.

**Tests.** `TestHostWithSeveralZonesIsOneFailureDomain`, `TestMajorityOnOneHostGetsANotice`.
