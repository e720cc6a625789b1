# The baseline

Commit bb8786f9b2e8c70d76998158cad4b2107133dfcc, tag `baseline`. It is the first commit on which the whole acceptance run was tried. It sends and syncs at once, seals at 12 MiB and uses no huge pages.
The parser, the codecs and the flush had already been tuned.

Three nodes, 120 shards and the generator on one 8-vCPU virtual machine. `fleet`, 2.0 million series, 4.1 M readings/s for 10 minutes, no dashboards. One node was paused for 60 s, and another killed and restarted after 5 s.

| | Run 1 | Run 2 |
|---|---|---|
| Readings per server CPU second | 1.34 M | 1.38 M |
| p50; p99; worst acknowledgment | 6.0 ms; 56 ms; 0.92 s | 5.6 ms; 212 ms; 6.9 s |
| Peak memory of a node, limit 4 GiB | 2.6 GiB | 2.5 GiB |
| Received as segments | 374 MiB | 374 MiB |
| Check of the leaders and of each replica: count and sum of every series, 9.5 million readings one by one | no mismatch | no mismatch |

Run 2 took over 30 s to recover from the overload of creating all series at once. No merge ran: they start at 20 segments per shard.
