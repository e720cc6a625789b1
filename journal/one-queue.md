# One queue, and one rule for what yields to writes

## Problem

Overload control had nine priorities, of which four were limits on concurrency, two feedback controllers, a rate limit for congested networks, and a queue per shard that polled every millisecond.
None could give a node less than 2 queries in flight per core, so 1,000 dashboards stopped the writes of nodes that had a small share of a core.
