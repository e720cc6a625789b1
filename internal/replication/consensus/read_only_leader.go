package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// LeadReadOnly lets a group's only member serve linearizable reads while its disk cannot record a new term. No other replica can
// be elected or hold an entry, so its synced log is committed. It keeps its term and appends nothing. It does nothing on any other replica.
func (r *Replica) LeadReadOnly() {
	membership := r.Membership()
	isOnlyMember := slices.Equal(membership.Members(), []topology.ReplicaID{r.id}) && membership.Position.Index <= r.commit
	if !isOnlyMember || r.role == Leader || r.recovery != nil || r.isFrozen() || r.log.last().Term <= r.config.RestoredTerm {
		return
	}
	r.role = Leader
	r.leader = r.id
	r.endElection()
	r.leadership = leadership{firstIndex: r.log.lastIndex() + 1, isReadOnly: true}
	r.commit = max(r.commit, r.log.synced)
}

// IsReadOnlyLeader reports whether LeadReadOnly is in effect. The caller ends it with StepDown once the disk works.
func (r *Replica) IsReadOnlyLeader() bool { return r.role == Leader && r.leadership.isReadOnly }
