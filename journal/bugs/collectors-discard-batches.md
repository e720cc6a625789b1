# Stock collectors discard batches on a 400 or 401

**Found by** a model's reading of the manual, which admitted three cases. The first two were then run with Telegraf 1.39.3 and both of its outputs.

| Case | Result |
|---|---|
| 400 for the series or directory limit | No loss beyond the refused line. Telegraf logs that it drops the batch, and all 99 other lines were stored. A 503 would stop a gateway with one wrong line for good |
| 400 for plain HTTP at a TLS port | **Fixed.** That answer came from `net/http`. A POST now gets 503 with the cause, and both outputs keep the batch. A GET still gets 400, so a person sees the mistake at once |
| 401 once the first token exists | **Fixed for Telegraf.** A mock answered each output with 401, 403, 413 and 503, as JSON and as text. `influxdb_v2` sent the batch again in all cases. `influxdb` lost it on each 4xx with JSON, and kept it with text. So its 401 and 403 are now text (`TestRefusedWriteOfTelegrafIsNotJSON`). A buffer in memory is still lost if the new token takes a restart, and other collectors are unchanged |

**Test.** `TestPlainWriteToTLSPortIsATemporaryFailure`.
