# A node judged tokens from an incomplete or old state

**Found by** an independent model's test of access control on real processes. The old disks were a known limit.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new node stored 55 writes of a revoked scoped token, and could keep that state through a restart | Each page of the token log was merged into the live table | `readLog` merges after the last page | `TestIncompleteReadOfTheLogRevivesNoToken` |
| Valid scoped tokens got 401 after a forced recovery | The recovered log counted as complete before the other nodes had added their tokens | The group's leader asks every node to add them, and then records the epoch in the map. Until then an unknown token gets 503 | `TestTokenOfAPausedNodeGetsNo401AfterAForcedRecovery` |
| A cluster with only scoped tokens was open once it ran without TLS | Only the map's record made tokens required | A scoped token is preceded by an empty record. Nodes add it to clusters of 0.6.0 | `TestScopedTokenWithoutARecordMakesTokensRequired`, `TestScopedTokenNeedsFormat6AndStaysOutOfTheMap` |
| A deletion whose body came 10 s after `token revoke` was applied | The token was checked only with the header | The end of each body checks it again | `TestBodyThatFollowsARevocationIsRefused` |
| A node on an old disk accepted revoked tokens until it met a peer, and scoped ones until it reached the metadata group | Saved tokens were trusted from the start | After each start the node first asks the metadata group or other nodes. Without an answer, it trusts its disk only if one of its replicas does | `TestLoneNodeOnAnOldDiskAcceptsNoRevokedToken`, `TestOldDiskLearnsRevocationsWithoutTheMetadataGroup` |

Requiring the metadata group after each start was rejected, since known turbines must be written without it. So peers serve their revocations.

Wrong guess: that every node with a current disk has a replica to show it. `TestFirstTokenNeedsEveryNode` restarts a lone node that has none. It now answers 503; it has no data to serve.

**Cost.**

- A lone node that has rebooted accepts only a certificate, or an admin token from its own machine, for the status, the metrics and recovery. A cluster without tokens had that rule already.
- The first requests after a start wait for the confirmation, 2 s if no node answers.
- After a forced recovery, an unknown token gets 503 until each node has answered, is removed or counts as dead.
- A request with a body checks its token twice: 0.85 µs more on a loaded machine (`BenchmarkCheckRequest`), and two small allocations.

## What has no fix

**A forced recovery from old disks alone restores a revoked token** (`TestKnownIssueForcedRecoveryFromAnOldDiskRestoresARevokedToken`).
Take two runs. In one, a token is revoked, the survivor gets an earlier disk, and all other disks are lost. In the other, nothing is revoked, and the survivor only reboots.
The survivor has the same bytes in both, so it refuses the token in both or in neither. Refusing in both stops every collector after the recovery that was to restore service.
The admin token that would lift such a suspension may itself be the revoked one.

**Two snapshots from before the first token, with their witnesses, are open** (`TestKnownIssueTwoSnapshotsFromBeforeTheFirstTokenAreOpen`).
They equal two of three nodes that restart while the third is down, and form a majority of every group. Refusing them would make each restart need all nodes.
Without their witnesses, their replicas serve no data until the third node has answered, and that brings the token.

**A running node that is cut off,** removed or not, sees the same whether or not a token was revoked or created. A lease would bound that, and was not built:

- It cannot need the metadata group, without which writes must continue. So two nodes that are cut off together would renew each other's lease.
- On a single node it ends follower reads, which are promised without a majority. That node commits no write, and holds only data from before the cut, which the token could read then. `token revoke` names it and fails.

**A backup from before 0.5.0** does not record whether its cluster required tokens, so its restore is a new cluster with the defaults.
