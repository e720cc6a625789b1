# Native analysis

Power curves, rankings and availability needed an export and a script. Each option below was decided by reasoning; no alternative was built or timed.

| Decision | Alternative | Reason |
|---|---|---|
| Another sensor is followed by a cursor over `iter.Pull`, one chunk at a time | Load the sensor's range | Memory does not depend on the range |
| Sketch bins are 0.1% wide, and the result is the shortest decimal in its bin | The center of a bin of 0.2% | A state of 4 returns as 4. It doubles the bins |
| `Bucket` has a pointer to its sketch | A second kind of bucket | Groups, relays and retries stay one mechanism. The garbage collector now scans buckets; that cost is not measured |
| States are groups with the label `_state` | Their own operation | They merge like any group, but must fit in memory |
| States read every reading | Rollups whose minimum equals their maximum | Rollups omit strings, so they cannot prove that a series held one state. A year at 2 Hz needs such a proof, which [was added later](states-from-rollups.md) |
| The coordinator ranks, in memory for twice the limit | A limit on each shard | Groups are complete only there |
| A request with an analysis has protocol version 3 | Further bytes in version 2 | Release 0.5.0 ignores further bytes |
