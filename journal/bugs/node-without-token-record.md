# A node that missed the first token was open

This describes the fix in 0.5.0. [A simpler rule](../security.md#turning-tokens-on-without-tls) has replaced its exception for a stopped node, its lease and its pause detector, with their tests.

**Found by** an independent model's reading of the access checks, reproduced on real processes.

**Symptom.** Without TLS, a node that was down while the first token was created, or whose `cluster-map` was damaged, started without tokens. An anonymous `POST /api/v1/tokens` waited for the peers and got an admin token for the whole cluster.

**Cause.** The node took "my stored map has no token" for "the cluster has no token". The second copy of the map dated from the node's join, so damage to the first also brought revoked tokens back, with TLS too. A request was authorized once, by the node's copy, and then waited up to 10 s for the metadata group.

**Fix.**

- The first token is preceded by an announcement that all nodes but one have saved. A starting node asks one other node, so one of the two has it. With an announcement and no token, only the metadata group can tell.
- An admin request needs such an answer from the last second, which covers a node that was paused.
- Listing and changing tokens check the caller again, against the committed record.
- Both copies of the map are rewritten when a record changes.

**Rejected.**

- Asking the metadata group at every start: restarts must work while it is down.
- A majority for both steps: `TestDataPathWorksWithoutMetadataGroup` restarts a node with two of six up. The cost went to the creation, which happens once.
- Replicating the token itself, without an announcement: a failure after the commit would lose the only admin secret.
- Refusing every request of a lone node: it cannot tell "I missed the first token" from "my peers are gone for good", and the second needs `node force-recovery`. The status, the metrics, vouching and forced recovery stay open to the node's own machine, which reaches the unprotected peer address anyway.

**Found in the fix,** by an independent model's test on real processes:

- An old disk from before the cluster grew lists no other node, and confirmed its own map at once; a deletion without a token went through. It now waits until its replica of the metadata group has recovered (`TestSingleNodeConfirmsNoMapBeforeItsDiskIsTrusted`).
- An emptied node copied the map of the node that had missed the announcement, and the two confirmed each other. Only nodes that hold a log now count (`TestEmptiedNodeDoesNotConfirmAMissedFirstToken`). A node without replicas therefore needs two peers.
- A node that was paused during the creation accepted the writes that had queued up. It now notices the pause and asks first (`TestResumedNodeAsksForTokensBeforeItAdmitsARequest`). That waits 0.3 s at most.

**A running node that is cut off** still admitted requests without a token. It cannot notice the creation, so the creation must notice it:

- The one node that may miss the announcement must refuse connections, or be in removal. A timeout fails the creation with 503 (`TestFirstTokenIsNotCreatedWhileARunningNodeIsCutOff`).
- A node that has the announcement and no token trusts a confirmation for 1 s. The creation returns once every node has the token, or after that second (`TestNodeThatIsCutOffAfterTheAnnouncementAdmitsNoRequest`).

A permanent lease was rejected: follower reads must work without any peer. Requiring all nodes would let a stopped one keep the whole cluster open.

**What remains.** A firewall that rejects connections looks like a stopped process. A node on an old disk whose only reachable peer is the one that missed the announcement is open until it meets another.
A node that is cut off accepts a revoked token. It sees the same as if nothing had been revoked, where it must serve follower reads, and a revocation must not fail for a dead machine.

**Cost.** The first token needs every node but a stopped one, so a machine that is off must be removed first. On a cluster without tokens, a lone node refuses remote admin requests, and after a restart the remote status too. An admin request waits up to 2 s on an isolated node.

**Tests.** `TestNodeThatMissedTheFirstTokenIsClosed` and `TestDamagedMapKeepsTokensAndRevocations` fail on 0.4.0. `TestTokenChangeChecksItsAuthorAgainstTheCommittedTokens`, `TestPeerConfirmsOnlyWithoutAnAnnouncement` and `TestReplicatedRecordReachesANodeThatMissedIt` cover the parts.
