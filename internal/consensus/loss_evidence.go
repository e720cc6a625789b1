package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// Further report flags, each shifted left by the index of a voter in the report's committed membership. The values are part of the wire format.
const (
	// reportProvesTerm means that the voter has asked for a vote in the reported term, which it had synced before.
	reportProvesTerm uint64 = 1 << 16
	// reportProvesCommit means that the voter has announced the reported commit index.
	reportProvesCommit uint64 = 1 << 32
)

// commitNotice is a commit index and the leader that announced it, who had synced its log through that index.
type commitNotice struct {
	leader topology.ReplicaID
	index  topology.LogIndex
}

// describeEvidence returns the report flags that say what other voters have synced.
func (r *Replica) describeEvidence() (flags uint64) {
	for index, id := range r.committedMembership().Voters {
		if r.hard.Vote == id {
			flags |= reportProvesTerm << index
		}
		if r.lastNotice == (commitNotice{id, r.commit}) {
			flags |= reportProvesCommit << index
		}
	}
	return flags
}

// isProvenOld reports whether any report shows that the recovering replica in suspect had synced more than it has.
func (r *Replica) isProvenOld(suspect report) bool {
	earlier := r.recovery.reports
	// A later report may show what the suspect has synced since its own, so it counts only until the suspect has had time to report again.
	index := slices.IndexFunc(earlier, func(other report) bool { return other.from == suspect.from })
	if index >= 0 && r.now >= suspect.tick+3*r.config.ElectionTicks {
		earlier = earlier[:index]
	}
	return suspect.isRecovering && slices.ContainsFunc(earlier, func(other report) bool {
		index := slices.Index(other.committed.Voters, suspect.from)
		return index >= 0 && (other.flags&(reportProvesTerm<<index) != 0 && suspect.term < other.term ||
			other.flags&(reportProvesCommit<<index) != 0 && suspect.last.Index < other.commit.Index)
	})
}

// applyEvidence counts the local disk as lost if a report proves that, whatever an operator has said.
func (r *Replica) applyEvidence() {
	if r.isProvenOld(report{from: r.id, term: r.hard.Term, last: r.log.last(), isRecovering: true}) {
		r.hard.DataLoss = LossProven
		r.hardChanged = true
		r.recovery.isVouched = false
	}
}

// isCommitMissingFromMajority reports whether this replica and its reporters include a majority that lacks a committed entry. One of them has lost it.
func (r *Replica) isCommitMissingFromMajority() bool {
	state := r.recovery
	membership := r.reportedMembership()
	lacking := []topology.ReplicaID{r.id}
	for _, report := range state.reports {
		if report.last.IsOlderThan(state.reportedCommit) {
			lacking = append(lacking, report.from)
		}
	}
	return r.log.last().IsOlderThan(state.reportedCommit) && membership.hasMajority(lacking)
}
