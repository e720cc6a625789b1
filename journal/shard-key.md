# Shard key: turbine, farm, or a farm over four shards

This compares hash keys. New clusters now use a directory instead (shard-assignment.md).

With `turbine`, a farm's request has about 68 parts of 1.5 rows. With `farm` it has one. The third variant (commit 7662115, `--shard-key farm+turbine`) has four.

Three nodes on one 8-vCPU virtual machine, 4.1 M/s, 25 s, 2 MiB seal; the two figures are from two machines. Readings per CPU second:

| Key | `tidy` | `fleet` | `fleet` flush bytes | `reconnect`: per CPU second; live p99; backfill rate |
|---|---|---|---|---|
| `turbine` | 2.42, 2.68 M | 1.90, 2.09 M | 391 MiB | 3.63, 3.81 M; 171, 141 ms; 12.8, 14.0 M/s |
| `farm` | 2.84, 3.43 M | 2.10, 2.08 M | 474 MiB | 4.06, 4.04 M; 149, 116 ms; 15.7, 15.5 M/s |
| Farm over four | 3.05, 3.24 M | 2.18, 2.22 M | 392 MiB | not run |

Wrong guess: removing 67 of 68 parts would double the efficiency. It gains 17 to 28% on `tidy` and 0 to 14% on `fleet`, because waves (group-commit.md) had already put many parts into each message.

`farm` makes shards uneven: large farms seal more often with fewer rows per series (21% more flush bytes). In `reconnect`, followers of the hot shards fell far enough behind to need
segments (35 and 130 MiB), and those shards were merging within seconds.

**The default stays `turbine`:** even load whatever the farm sizes, and a query for one turbine visits one shard. `--shard-key farm` is the choice when farms are alike and the cluster is
large, where each part is a message of its own (scale.md). Spreading over four is the best of the three for ingest, but needs a second key in the cluster's settings, the client and the planner. It was left out.
