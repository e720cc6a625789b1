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

// hasQuorumOfFollowers reports whether this leader and the followers for which isIncluded holds are a quorum of membership.
func (r *Replica) hasQuorumOfFollowers(membership Membership, isIncluded func(*progress) bool) bool {
	return membership.HasQuorum(func(id topology.ReplicaID) bool {
		follower := r.findFollower(id)
		return id == r.id || follower != nil && isIncluded(follower)
	})
}
