package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// Placement is a group's entry in the cluster map. A replica is listed there before any log names it.
type Placement struct {
	// Replicas are the voters and the replica that is being added, without the one that is being removed.
	Replicas []topology.ReplicaID
	// Epoch is the shard epoch of Replicas.
	Epoch uint32
}

// PlacementRequest identifies the reports that a Placement must be newer than.
type PlacementRequest struct {
	nonce       uint64
	reportCount int
}

// RequestPlacement reports whether the recovery needs the group's Placement. The caller then
// starts a fresh read of the cluster map, and passes the result to ConfirmPlacement.
//
// A membership that was replaced long ago looks current if most of its voters return on
// old disks. Nothing in such a group shows that, so the evidence comes from outside.
func (r *Replica) RequestPlacement() (PlacementRequest, bool) {
	if r.recovery == nil {
		return PlacementRequest{}, false
	}
	return PlacementRequest{r.recovery.nonce, len(r.recovery.reports)}, r.recovery.isContested || r.awaitsPlacement()
}

// ConfirmPlacement ends the poll if every replica of placement had reported before request. Otherwise it polls the others.
func (r *Replica) ConfirmPlacement(request PlacementRequest, placement Placement) {
	current, _ := r.RequestPlacement()
	state := r.recovery
	if state == nil {
		return
	}
	state.placed, state.hasReadPlacement, state.isContested = placement.Replicas, true, false
	if placement.Epoch < EpochOf(r.reportedMembership().Position.Term) { // The map lags behind a forced recovery.
		state.placed = nil
	}
	switch {
	case !r.awaitsPlacement():
	case len(r.AwaitedPeers()) > 0:
		r.pollAwaited()
	case current == request:
		state.isPlacementConfirmed = true
		r.evaluateReports()
	}
}

// HandleMisaddressed notes that sender has addressed another replica of the group on this node, which may be this one's successor.
func (r *Replica) HandleMisaddressed(sender topology.ReplicaID) {
	if r.recovery != nil {
		r.recovery.isContested = true
		r.addPollTarget(sender)
	}
}

// awaitsPlacement reports whether the poll lacks only the Placement, or reports of the replicas that it lists.
func (r *Replica) awaitsPlacement() bool {
	return r.needsPlacement() && len(r.listUnreportedMembers()) == 0 && r.isReportedMember() && !r.IsMajorityLost()
}

// needsPlacement is false if a majority of the voters of each reported membership report from trusted disks: one of those holds any later one.
func (r *Replica) needsPlacement() bool {
	if !r.IsPolling() || r.recovery.isPlacementConfirmed {
		return false
	}
	return slices.ContainsFunc(r.listReportedMemberships(), func(membership Membership) bool {
		trustedCount := 0
		for _, report := range r.recovery.reports {
			if !report.isRecovering && membership.IsVoter(report.from) {
				trustedCount++
			}
		}
		return trustedCount < membership.majority()
	})
}

// findPlacedReplica returns the replica that the latest Placement lists on this node, or zero.
func (r *Replica) findPlacedReplica() topology.ReplicaID {
	if i := slices.IndexFunc(r.recovery.placed, func(id topology.ReplicaID) bool { return id.Node() == r.id.Node() }); i >= 0 {
		return r.recovery.placed[i]
	}
	return 0
}
