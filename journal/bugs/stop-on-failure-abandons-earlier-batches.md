# `StopOnFailure` abandoned earlier batches

**Found by** an independent model's test of the Go client on real processes.

**Symptom.** A failed batch ended an earlier one that was still being retried. `Close` returned nil, so a program that resumed from the failed batch never sent it.

**Cause.** The failure canceled the context of the whole client.

**Fix.** It now only keeps later batches from starting. The context is canceled once the earlier ones have finished.
Later batches that are in flight until then cannot overlap the failed one, since they would have waited for it. Without a spool, `Close` counts the batches that the failure has ended.

**Cost.** After a failure, `import` waits for its earlier batches.

**Test.** `TestStopOnFailureCompletesEarlierBatches`.
