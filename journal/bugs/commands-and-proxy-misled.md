# Commands hung or misled, and nginx refused all clients

**Found by** an independent model's tests of the operator's commands and of the supplied proxy files, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `node remove` never ended after `node activate` | It had no case for an active node | It fails, and says that it was canceled | `TestEvictionEndsWhenTheNodeIsActivated` |
| A node, or a repeated `restore`, refused to start after a second `shard add` | Only the first and the present shard count were valid | Every count between them is, since the map does not record which ones it had. The flag has no effect on an existing cluster | `TestEveryEarlierShardCountStaysValid` |
| `status --check` passed while a drained node was down | The state was checked before reachability | A warning | `TestDrainedNodeGetsAWarningWhileItIsDown` |
| Three attempts of a large write made nginx answer 502 to everyone | Each timeout of 4.5 s marked a node as failed | Bodies of 10 MB or more get a minute, and the nodes are also backups that never count as failed | `TestNginxTimeoutsOfWrites` |
| The Go client waited a minute behind nginx for a paused node | Its request for routes had the timeout of exports | It has that of writes | The same |

**Cost.** Behind nginx, a write of 10 MB or more can wait a minute for a paused node.

## Still open

Each changes a rule that guards data or formats, and was not attempted.

- A forced recovery omits a shard while the node with its failed disk runs. The plan would have to fence that replica. `TestKnownIssueForcedRecoveryOmitsAShardBesideARunningNodeWithAFailedDisk`.
- An added shard waits for a dead founder. The controller would have to found it again, and prove that it never had a leader. `TestKnownIssueAddedShardWaitsForADeadFounder`.
- A node with a map below format 5 that starts alone raises it to the newest format. `TestKnownIssueNodeUpgradedAloneRaisesItsFormatPastItsPeers`.
