# A zone's failure during moves stopped shards

**Found by** an independent model's fault test of 30 nodes and 600 shards.

**How it showed.** One of three zones was killed during two drains. 6 or 7 shards had no leader until it returned, and every fleet-wide query got 503.

**Cause.** Between the promotion of the new replica and the removal of the old one, that zone had two of four voters.

**Fix.** From format 7 on, the promotion starts a [joint membership](../joint-membership.md), in which the two voters that stay are a quorum.

**Tests.** `TestMoveSurvivesTheLossOfItsZone`, `TestControllerHealsAJointMembershipWithoutItsZone`, and `quorum_test.go` in `internal/replication/consensus`.
