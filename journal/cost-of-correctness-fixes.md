# What the correctness fixes cost the main job

0.4.0 (ef75215) and 8149541 ran in turn on one 32-vCPU AMD EPYC virtual machine, with nothing else on it. Each run measured 60 s, which is too short for merges.

```sh
SERVER_CPUS="0-3 4-7 8-11" CLIENT_CPUS=12-23 bench/run.sh 'sensorlog --memory-limit 4GiB' --profile tidy --rate 4.1e6 --dashboards 1000 --duration 60s
```

| Run | Version | Million readings per server CPU second | Acknowledgment p99, ms | Data check | Wait of the vCPUs for the host, s |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 3.24 | 64.2 | No mismatch | 124 |
| 2 | Fixed | 3.57 | 54.8 | No mismatch | 126 |
| 3 | 0.4.0 | 5.40 | 31.9 | No mismatch | 0.1 |
| 4 | Fixed | 4.51 | 32.5 | No mismatch | 0.4 |
| 5 | 0.4.0 | 4.51 | 32.5 | No mismatch | 1.3 |
| 6 | Fixed | 3.50 | 41.2 | No mismatch | 77 |

Every run acknowledged 4.04 million readings/s and failed no query. Each check covered 2,010,000 series and 277 million readings. The largest node peaked at 1,046 to 1,081 MiB.

**The cost is not resolved.** The medians are 4.51 and 3.57, so the fixed version's is 21% lower, but it is inside the range of 0.4.0.
The host's other tenants disturbed two of its runs and one of 0.4.0's. Among the undisturbed runs it was 0 to 16% lower, from one run against two; in the first pair, equally disturbed, it was 10% higher.
