# The retry of a batch that an earlier release trimmed

**Found by** the model test of retries in clusters of mixed releases ([partial-batches.md](../partial-batches.md)).

**Symptom.** A node of 0.2.0, or the Go client through a node of 0.3.0, removes the rows that the series limit refuses and sends the rest under the same ID, without a record. A retry then succeeds without them.

**Fix, in part.** Those nodes trim only when the leader names the refused rows. While the cluster's format version allows such a node, an upgraded leader answers a partly refused batch with a temporary failure instead.

**What remains.** If the leader runs an earlier release too, no code of this release takes part, and the log holds only the ID and the kept rows.
A later leader could report the retry's rows whose series are undefined. But that misses series that another batch has defined since, and it tells the client to send rows again that a deletion removed.

No exact rule exists. Let batch B have the rows r and s, and let a later batch overwrite s. In one history s was trimmed from B, and in the other it was stored. Once the log is compacted, the shard has the same readings, series and batch IDs in both.
The retry must report s in the first. In the second, that report makes the client send s again and undo the later write.

**Cost.** During an upgrade from 0.3.0, a Go client's batch with a refused row waits until the upgrade ends or the limit is raised.

**Tests.** `TestEarlierReleaseIsNotToldToTrimABatchWithID`; `TestKnownIssueRetryOfBatchThatAnEarlierReleaseTrimmed` for the rest.

**Since the [minimum format](../minimum-format.md),** the code and the `TestKnownIssue` tests above that concern releases before 0.5.0 are gone. docs/installation.md lists what an upgrade still needs.
