# The shipped Telegraf files lost the backlog after an outage

**Found by** an independent model's test with Telegraf 1.39.3.

**Symptom.** With `influxdb.conf`, the first batch after an outage got 413 on nodes of 1 GiB, and Telegraf discarded 50,000 lines. At 10 Mbit/s that batch never met the timeout of 5 s, and no later line arrived.

**Cause.** The batch size of 50,000 was chosen for throughput beside a paused node, and tested only with short lines on loopback. `influxdb_v2.conf` had the same fault at 5,000 lines and 2 Mbit/s.

**Fix.** Both files send 2,000 lines, with timeouts of 12 s and 20 s. A cold node also needs less memory for a large batch ([limits-depend-on-cache.md](limits-depend-on-cache.md)), which helps gateways that keep the old file.

With the real Telegraf, 20,000 lines of 67 fields with random values of full precision, nodes of 1 GiB and one shared link of 2 Mbit/s. Seconds until all had arrived, one run each, with a timeout of 10 s in the first file:

| File | No fault | A node killed | A node paused |
|---|---|---|---|
| `influxdb.conf` | 64 | 64 | 84 |
| `influxdb_v2.conf`, behind haproxy | 68 | 68 | 88 |

**Cost.** Beside a paused node, `influxdb.conf` delivers a computed 500 lines per second, five times a farm's rate, where it delivered 9,000. That output has one timeout for the upload and the answer.

**Test.** `TestFullTelegrafBatchFitsASmallNodeAndASlowLink`, which needs no Telegraf.
