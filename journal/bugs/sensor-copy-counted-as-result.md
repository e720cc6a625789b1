# `where` over a wide source was refused for an optional copy

**Found by** an independent model's comparison of answers with an earlier build. No release had it.

**Symptom.** An aggregate with `where` over a source of 4,000 fields, with 900,000 readings of the condition's sensor, got 422 at `--memory-limit 256MiB`.

**Cause.** The copy of that sensor, of up to 16 MiB, was charged as the query's result, whose limit was 12.8 MiB.

**Fix.** The copy takes spare query memory, chunk by chunk and before it allocates. If there is none, the sensor is read again for each field, so the copy cannot fail a query. As an ordinary buffer it could have caused a 503.

**Test.** `TestCopyOfAConditionSensorDoesNotCountAsTheResult`.
