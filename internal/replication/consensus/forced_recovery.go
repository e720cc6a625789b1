package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// forcedRecoveryElections is the number of election timeouts in which a forced recovery must commit, which takes two syncs.
const forcedRecoveryElections = 7

// IsForcedRecoveryPending reports whether this replica has started a forced recovery that has not committed.
// It then tells nobody of the new epoch, so that the recovery can still be canceled.
func (r *Replica) IsForcedRecoveryPending() bool {
	membership := &r.log.memberships[len(r.log.memberships)-1]
	position := membership.Position
	// A replica that has lost its disk may receive its own entry again, but has not voted for itself then.
	return position.Index > r.commit && r.hard.Vote == r.id && slices.Equal(membership.Voters, []topology.ReplicaID{r.id}) &&
		EpochOf(position.Term) > EpochOf(r.log.position(position.Index-1).Term)
}

// IsEpochDurable is false while a restart would still cancel a forced recovery that has committed. No entry is applied meanwhile.
func (r *Replica) IsEpochDurable() bool { return r.unsyncedEpochCommit == 0 }

// revertForcedRecovery returns to the earlier epoch, whose majority may be back and have acknowledged writes. The replica
// has forgotten its term, its vote and any evidence against its disk, so it counts as lost.
func (r *Replica) revertForcedRecovery() {
	for r.IsForcedRecoveryPending() {
		r.log.truncate(r.Membership().Position.Index - 1)
	}
	r.hard.Term = r.log.last().Term
	r.hard.Vote = spentVote
	r.startRecovery(LossProven)
}
