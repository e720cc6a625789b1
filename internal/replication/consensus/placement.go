package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Placement is a group's entry in the cluster map. A replica is listed there before any log names it.
type Placement struct {
	// Replicas are the voters and the replica that is being added, without the one that is being removed.
	Replicas []topology.ReplicaID
	// Epoch is the shard epoch of Replicas.
	Epoch uint32
	// MayHaveLostStart means that the map may have lost the record of a forced recovery that started the group.
	// Such a start needs only one founder, so the others prove nothing by being in term 0.
	MayHaveLostStart bool
}

// placementState is what a recovery has learned from the Placement. Each value includes the one before it.
type placementState uint8

const (
	placementUnread placementState = iota
	placementRead
	// placementConfirmed means that every replica of a Placement had reported before that Placement was read.
	placementConfirmed
)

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
		return PlacementRequest{}, r.isContested
	}
	return PlacementRequest{r.recovery.nonce, len(r.recovery.reports)}, r.isContested || r.awaitsPlacement()
}

// ConfirmPlacement ends the poll if every replica of placement had reported before request. Otherwise it polls the others.
func (r *Replica) ConfirmPlacement(request PlacementRequest, placement Placement) {
	current, _ := r.RequestPlacement()
	r.isContested = false
	if placement.Epoch < EpochOf(max(r.reportedMembership().Position.Term, r.Membership().Position.Term)) { // The map lags behind a forced recovery.
		placement.Replicas = nil
	}
	placed := findOnNode(placement.Replicas, r.id.Node())
	if !r.hard.Recovering && placed != 0 && placed != r.id && !r.isFrozen() { // The witness was stale.
		r.startRecovery(LossSuperseded)
	}
	state := r.recovery
	if state == nil {
		return
	}
	state.placed = placement.Replicas
	state.mayHaveLostStart = placement.MayHaveLostStart
	state.placement = max(state.placement, placementRead)
	switch {
	case !r.awaitsPlacement():
	case len(r.AwaitedPeers()) > 0:
		r.pollAwaited()
	case current == request:
		state.placement = placementConfirmed
		r.evaluateReports()
	}
}

// MarkFounding states that the process which has just created this replica took part in creating the cluster, and has run since.
// Its disk is then no old copy, so the poll that precedes the group's first election needs no Placement. A restart ends that knowledge.
//
// Only a majority of such replicas recovers without a Placement. None of those has voted, so the membership has never changed.
func (r *Replica) MarkFounding() {
	if r.recovery != nil {
		r.recovery.isFounding = true
		r.evaluateReports()
	}
}

// HandleMisaddressed notes that sender has addressed another replica of the group on this node, which may be this one's successor.
func (r *Replica) HandleMisaddressed(sender topology.ReplicaID) {
	r.isContested = true
	r.addPollTarget(sender)
}

// awaitsPlacement reports whether the poll lacks only the Placement, or reports of the replicas that it lists.
func (r *Replica) awaitsPlacement() bool {
	return r.needsPlacement() && len(r.listUnreportedMembers()) == 0 && r.isReportedMember() && !r.IsMajorityLost()
}

// needsPlacement is false if a majority of the voters of each reported membership report from trusted disks: one of those holds any later one.
func (r *Replica) needsPlacement() bool {
	if !r.IsPolling() || r.recovery.placement == placementConfirmed || r.recovery.vouch != notVouched || r.awaitsOnlyShutdownTokenHolder() {
		return false
	}
	if r.recovery.isFounding && !slices.ContainsFunc(r.recovery.reports, func(other report) bool { return other.term > 0 }) {
		return false
	}
	isTrusted := func(id topology.ReplicaID) bool {
		return slices.ContainsFunc(r.recovery.reports, func(other report) bool { return other.from == id && !other.isRecovering })
	}
	return slices.ContainsFunc(r.listReportedMemberships(), func(membership Membership) bool { return !membership.HasQuorum(isTrusted) })
}
