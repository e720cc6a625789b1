package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// HasQuorum reports whether the voters for which isIncluded holds can elect a leader and commit: they are a majority
// of the voters without incoming, and of the voters without outgoing. Both are zero unless the membership is joint.
// ID is any type that identifies a voter.
func HasQuorum[ID comparable](voters []ID, outgoing, incoming ID, isIncluded func(ID) bool) bool {
	oldMargin, newMargin := 0, 0
	for _, id := range voters {
		vote := -1
		if isIncluded(id) {
			vote = 1
		}
		if id != incoming {
			oldMargin += vote
		}
		if id != outgoing {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}

// HasQuorum reports whether the voters of m for which isIncluded holds are a quorum.
func (m Membership) HasQuorum(isIncluded func(topology.ReplicaID) bool) bool {
	return HasQuorum(m.Voters, m.Outgoing, m.Incoming, isIncluded)
}

// hasMajority reports whether ids include a quorum.
func (m Membership) hasMajority(ids []topology.ReplicaID) bool {
	return m.HasQuorum(func(id topology.ReplicaID) bool { return slices.Contains(ids, id) })
}

// canCommitWithOnly reports whether ids include a quorum of m, or of the voters after the next removal or promotion.
// A change takes effect once it is appended, so no other replica needs to know of it. A group of two voters does not shrink.
func (m Membership) canCommitWithOnly(ids []topology.ReplicaID) bool {
	// A joint membership ends before a promotion, and a joint promotion needs a quorum of m.
	if m.Incoming == 0 && slices.ContainsFunc(m.Learners, func(promoted topology.ReplicaID) bool {
		return Membership{Voters: append(slices.Clip(m.Voters), promoted)}.hasMajority(ids)
	}) {
		return true
	}
	removable := m.Voters
	if m.Incoming != 0 {
		removable = []topology.ReplicaID{m.Outgoing, m.Incoming}
	}
	return m.hasMajority(ids) || len(m.Voters) > 2 && slices.ContainsFunc(removable, func(removed topology.ReplicaID) bool {
		remaining := slices.DeleteFunc(slices.Clone(m.Voters), func(id topology.ReplicaID) bool { return id == removed })
		return Membership{Voters: remaining}.hasMajority(ids)
	})
}

// hasQuorumOfFollowers reports whether this leader and the followers for which isIncluded holds are a quorum of membership.
func (r *Replica) hasQuorumOfFollowers(membership Membership, isIncluded func(*progress) bool) bool {
	return membership.HasQuorum(func(id topology.ReplicaID) bool {
		follower := r.findFollower(id)
		return id == r.id || follower != nil && isIncluded(follower)
	})
}
