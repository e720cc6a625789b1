# What the correctness fixes cost the main job

0.4.0 (ef75215) and 361b9e6 ran in turn on one 32-vCPU AMD EPYC virtual machine, with nothing else on it. Each run measured 60 s, which is too short for merges.

```sh
SERVER_CPUS="0-3 4-7 8-11" CLIENT_CPUS=12-23 bench/run.sh 'sensorlog --memory-limit 4GiB' --profile tidy --rate 4.1e6 --dashboards 1000 --duration 60s
```

| Pair | Million readings per server CPU second: 0.4.0 | Fixed | Acknowledgment p99, ms: 0.4.0 | Fixed |
|---|---|---|---|---|
| 1 | 4.35 | 4.33 | 33.2 | 32.5 |
| 2 | 4.69 | 4.63 | 32.4 | 32.5 |
| 3 | 5.03 | 4.45 | 32.2 | 32.3 |
| 4 | 5.01 | 4.44 | 32.2 | 32.4 |
| 5 | 4.43 | 4.17 | 32.7 | 32.8 |
| Median | 4.69 | 4.44 | 32.4 | 32.5 |

**The fixes cost about 5% of the efficiency,** and no latency. That is inside the range of 0.4.0, but the fixed version was lower in every pair, by 0.4 to 12%.
Every run acknowledged 4.04 million readings/s and passed its data check of 2,010,000 series and 277 million readings. The largest node peaked at 988 to 1,067 MiB.
The vCPUs waited for their host for 7 s in the first run of 0.4.0, and under 0.3 s in the others.

An earlier comparison, at 8149541, gave medians of 4.51 and 3.57 from three pairs. It decided nothing, because the host's other tenants delayed three of its six runs by 77 to 126 s.

## The last fixes

The same command, with 0.4.0 and ae1c5a5. A second series had `NODES=12` on one core each, `--memory-limit 3GiB` and 40 s. Million readings per server CPU second:

| Pair | Three nodes: 0.4.0 | Fixed | Twelve nodes: 0.4.0 | Fixed |
|---|---|---|---|---|
| 1 | 4.49 | 4.46 | 2.49 | 2.45 |
| 2 | 5.58 | 4.94 | 2.65 | 2.64 |
| 3 | 5.31 | 4.47 | 2.89 | 2.54 |

The medians are 16% and 4% lower, and every pair is lower. The range of 0.4.0 exceeds both differences, so the size of the cost is uncertain, and may be above the 5% of the first comparison.
All runs acknowledged 4.04 million readings/s and passed their data check, with a p99 of 32 to 33 ms on three nodes and 37 to 38 ms on twelve.
Neither version collapsed on one-core nodes, as 0.4.0 had on [separate machines](small-machines.md).

## Twenty minutes with faults

b2047fa ran on three nodes of five cores with `--memory-limit 8GiB`, while other tests used the same machine and disk.

```sh
sensorlog bench --profile fleet --rate 4.1e6 --burst-rate 1e7 --dashboards 1000 --duration 20m --check-replicas
```

There were two pauses of 60 s, a kill for 30 s, an erased disk and a restart. The cluster acknowledged 5.07 million readings/s, with a p99 of 85 ms and no 503.
The data check found no mismatch on the leaders or on any replica, and `verify` found all replicas of the 120 shards equal in 78 s.
`bench` exited with 1 because 3.9% of the 1.2 million queries failed, nearly all with 503 for overload. Their times were not recorded, so it is not shown that they fell within the faults.
