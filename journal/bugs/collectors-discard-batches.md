# Stock collectors discard batches on a 400 or 401

**Found by** a model's reading of the manual, which admitted three cases. The first two were then run with Telegraf 1.39.3 and both of its outputs.

| Case | Result |
|---|---|
| 400 for the series or directory limit | No loss beyond the refused line. Telegraf logs that it drops the batch, and all 99 other lines were stored. A 503 would stop a gateway with one wrong line for good |
| 400 for plain HTTP at a TLS port | **Fixed.** That answer came from `net/http`. A POST now gets 503 with the cause, and both outputs keep the batch. A GET still gets 400, so a person sees the mistake at once |
| 401 once the first token exists | Unchanged. A missing token must get 401, on which `influxdb_v2` keeps its batch and most other collectors do not. A 503 would not save their buffers either: those are in memory, and a new token takes a restart. Only tokens that are issued before they are required would, which is a new feature. The manual has the safe order |

**Test.** `TestPlainWriteToTLSPortIsATemporaryFailure`.
