# Twelve one-core machines with dashboards and a burst

## Question

Nodes that share cores on one machine still recover slowly from a burst ([one-queue.md](one-queue.md)). There a node that falls behind loses CPU time to the others, and loopback has no queue, so only separate machines show whether that matters.

Do 12 one-core machines, from an empty cluster, carry 4 M readings/s of `fleet` with 1,000 dashboards and a burst to 10 M/s? The targets are a write p99 of 200 ms, also with plain dashboard clients, and 95% of the panels served with gzip.
48 machines are run only if they do.
