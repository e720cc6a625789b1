# A request of an ended import undid later corrections

**Found by** an independent model's test of `import` with a paused node.

**Symptom.** An import was interrupted while a node was paused, was resumed, and succeeded. When the node continued, about 100,000 corrections that had been written since returned to the imported value.

**Cause.** The import exited with requests in flight. The resumed run omits the stored readings, so its batches have other IDs, and nothing ended the old ones. `--restart` and the rewriting of absent readings had the same gap.

**Fix.** After a signal, or a failure other than a timeout, the import waits up to 30 s for its pending batches. That cannot cover SIGKILL or an outage, so each run also saves every batch before it is sent, in a directory that it locks.
Every import first cancels (`Client.Cancel`) the batches in the unlocked directories of its cluster. The shards already had cancellation, so no format changes.

**The first fix was incomplete**, as another independent model's test showed. It recorded only each block's index and mask in the checkpoint, and rebuilt the rows from the files.
A grown file or another flag selects another checkpoint, so the repeated import canceled nothing, and 31,301 to 125,205 corrections were undone. Finding the checkpoint by path would not do: changed files give other rows.
It also took a batch with a definite 403 for unanswered, and each later run failed at its cancellation. Now a finished batch is settled, and a refused cancellation is a notice, since the batch may be another token's.
The import no longer uses `StopOnFailure`, which abandoned the later batches in flight. Their order is free.

**Rejected.** Sending the old batches again unchanged settles them too, but overwrites a correction that was written before the resumed run.

**Without a later import.** A request that has waited in a paused node's socket is followed by the end of its connection, if its client was killed or has timed out. The node now drops such a binary request before it submits it, at the cost of one `poll` per request.
A node that was paused during an import, which was then killed, dropped all 8 pending batches (`TestBinaryRequestOfADisconnectedClientIsDropped`). Line protocol cannot do so, because its clients may close only their sending half.

**Remains.** A request that a proxy delays and sends on its own connection, or whose client's machine has vanished, can still apply until an import with that state directory cancels it. So can one that the node had already submitted. Ending it without any client needs a deadline that the shards check, and so trusted clocks.

**Cost.** One synced checkpoint and one synced, compressed copy of the rows per block. Up to 8 blocks are on disk at once.
On a busy machine, 5.4 million readings took 4.25 to 4.40 s with the copies, and 4.29 to 4.35 s without (3 alternating runs).

**Tests.** `TestDelayedBatchOfAKilledImportUndoesNoLaterCorrection`, `TestInterruptedImportWaitsForItsBatches`,
`TestAnotherImportCancelsTheBatchOfAKilledImport`, `TestImportLeavesTheBatchOfARunningImport`, `TestRefusedBatchesNeedNoCancellation`.
