# Collector failover

The recommended Telegraf file listed three nodes for the output `influxdb_v2`, and said that it fails over. A user's buffer grew instead. The test had missed it, because its node came back after 3 s and the buffer then drained.

In Telegraf 1.39, every failed request of that output is a partial write error, which ends the loop over `urls` and the flush. The older output `influxdb` does try the next URL, but discards a batch on any 4xx, a refused token included.

Each setup received 10,000 lines per second for 30 s, at the same time, in one run. Lines stored at the end, of 300,000:

| Setup | One node paused | One node killed |
|---|---|---|
| `influxdb_v2` with three URLs | 84,000 | 261,000 |
| `influxdb` with three URLs, batches of 50,000 | 270,000 | 297,000 |
| `influxdb_v2` behind haproxy | 300,000 | 297,000 |

Both working setups are shipped: the first needs no other program, and the second is the safe one with tokens.

The test asserts no rate. It sets the flush interval to an hour and the batch size to 10, so that one batch that fails to fail over stops all later ones. The old file then delivers 50 of 420 lines.

A trap in haproxy: `/ready` fails on every node while one shard has no leader, so a check of `/ready` alone would turn a partial outage into a total one. The configuration falls back to the nodes that answer `/ping`.
