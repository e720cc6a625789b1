# The original disk of a replica that survives two forced recoveries

This bug is partly open.

**Found by** a model's fault test on real processes, during the fix of [omitted added shards](second-forced-recovery-omits-added-shards.md).

**How it showed.** A replica survived a forced recovery, and then a second one on an empty disk, under the same ID. Its original disk returned, and was still a member, with committed entries of another history.
The leader repeated a rejected probe without end, and `status` advised to wait for a catch-up. By reading, an append that spans the replica's commit index would have joined the two histories.

**Cause.** A follower compared a leader's positions with its committed entries only if those were of the leader's epoch, and only above its segments.

**Fix.** It compares them in any epoch. Within its segments, a position of a later epoch than their last entry is a contradiction too. The replica then stops as `diverged`, which runbook 6 resolves.
An older copy of the disk that survived holds a prefix of the leader's log, so it still catches up. The check has as many comparisons per message as before.

**Open.** If the leader has only segments for the index at which the original disk ends, no message states a term for it, and the follower can append those segments to its own history.

| Option (reasoning) | Why not yet |
|---|---|
| A survivor gets a new replica ID | A node refuses to drop a member, and a survivor with data would need a rename that is safe against crashes |
| A segment states the term before its first entry | A change of the stored format, and merged segments start earlier than the follower's end |
| A recovering member whose log is of an earlier epoch always stops | A harmless older copy of the survivor would need an operator |

**Tests.** `TestOriginalDiskOfARepeatedSurvivorStopsAsDiverged`, `TestKnownIssueOriginalDiskOfARepeatedSurvivorAcceptsSegments`.
