# The Go client never learned a shard's epoch

**Found by** an independent model's test of the Go client on real processes.

**Symptom.** After a forced recovery of a shard, a new client's batch with a turbine that the full directory refused got 503 on every attempt. The rows of its known turbines were never stored.

**Cause.** A regression of [final refusals](refusal-is-not-final.md#the-directory-limit). The node writes the refused turbine's marker before the part, in the epoch that the client has stated.
The shard refused it, and the whole request failed. Only the result of a part tells a client the epoch.

**Fix.** A part with such rows gets `StaleEpoch` if the node knows a later epoch. A node that does not learns it from the refused marker, so the next attempt gets it.

**Test.** `TestClientWithARefusedTurbineLearnsTheShardEpoch`.
