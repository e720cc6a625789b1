package consensus

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// foundingTimeoutElections is how long after its start a founder waits for all others. That is not needed for safety.
// It keeps a founder that starts a little late from beginning as a lagging replica.
const foundingTimeoutElections = 5

// MarkPending states that the group is an added shard which no request uses yet, and so was not restored from a backup.
func (r *Replica) MarkPending() { r.isPending = true }

// MarkFirstDisk states that the cluster map lists the disk as the one with which this node created the cluster.
func (r *Replica) MarkFirstDisk() { r.isFirstDisk = true }

// awaitsEveryFounder reports whether this replica can win only with all votes, because it may be its group's first leader.
// A founder of a restored group, or one that runs a release before format version 7, takes its own term for the proof that there was none.
func (r *Replica) awaitsEveryFounder() bool {
	if r.log.last().Term > r.config.RestoredTerm {
		return false
	}
	return r.now < r.foundingDeadline || r.config.RestoredTerm > 0 && !r.isPending || !r.config.Format.Allows(topology.Format7)
}

// hasNotVoted reports whether this founder is in term 0 on its first disk, or on one on which it has run without recovering.
// The others may have elected a leader without it.
func (r *Replica) hasNotVoted() bool {
	return r.hard.Term == 0 && (r.isFirstDisk || r.hard.Machine != 0) && r.Membership().IsVoter(r.id) && r.config.Format.Allows(topology.Format7)
}
