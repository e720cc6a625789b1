# Behind HAProxy, an InfluxQL query outlived its client

**Found by** an independent model's test of the supplied proxy files.

**Cause.** Only paths under `/api/v1/` went to the backend that passes a disconnect on, and InfluxQL's is `/query`.

**Fix.** That path goes there too.

**Test.** `TestHAProxyCancelsAnAbandonedQuery/InfluxQL`.
