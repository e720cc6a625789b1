# A request of an ended import undid later corrections

**Found by** an independent model's test of `import` with a paused node.

**Symptom.** An import was interrupted while a node was paused, was resumed, and succeeded. When the node continued, about 100,000 corrections that had been written since returned to the imported value.

**Cause.** The import exited with requests in flight. The resumed run omits the stored readings, so its batches have other IDs, and nothing ended the old ones. `--restart` and the rewriting of absent readings had the same gap.

**Fix.** After a signal, or a failure other than a timeout, the import waits up to 30 s for its pending batches. That cannot cover SIGKILL or an outage, so the checkpoint also records each block before it is sent: its ID and the mask of its omitted readings.
The next run rebuilds those batches and cancels them (`Client.Cancel`) before it compares. The shards already had cancellation, so no format changes.

**Rejected.** Sending the old batches again unchanged settles them too, but overwrites a correction that was written before the resumed run.

**Remains.** If the process is killed or the cluster does not answer, and the same command never runs again, a delayed request can still apply. Ending it without any client needs a deadline that the shards check, and so trusted clocks.

**Cost.** One synced checkpoint per block of 1 MiB of text, in place of one per second. A resumed import parses its files once more, up to the last unsettled block.

**Tests.** `TestDelayedBatchOfAKilledImportUndoesNoLaterCorrection`, `TestInterruptedImportWaitsForItsBatches`.
