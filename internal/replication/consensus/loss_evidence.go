package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Further report flags, each shifted left by the index of a voter in the report's committed membership. The values are part of the wire format.
const (
	// reportProvesTerm means that the voter has asked for a vote in the reported term, which it had synced before.
	reportProvesTerm uint64 = 1 << 16
	// reportProvesCommit means that the voter has announced the reported commit index.
	reportProvesCommit uint64 = 1 << 32
)

// Two bytes of a report's flags hold the fingerprints of the lineages under which those voters did so.
const (
	termFingerprintShift   = 48
	commitFingerprintShift = 56
)

// computeFingerprint reduces a lineage to a byte other than 0.
func computeFingerprint(lineage uint64) uint8 { return uint8(lineage%255 + 1) }

// commitNotice is a commit index and the leader that announced it, who had synced its log through that index.
type commitNotice struct {
	leader topology.ReplicaID
	index  topology.LogIndex
	// lineage is the receiver's record of that leader at the time.
	lineage uint64
}

// describeEvidence returns the report flags that say what other voters have synced.
func (r *Replica) describeEvidence() (flags uint64) {
	for index, id := range r.committedMembership().Voters {
		if r.hard.Vote == id {
			lineage := r.findPeerLineage(id) // For a vote that release 0.5.0 has stored.
			if r.hard.Candidate.Term == r.hard.Term {
				lineage = r.hard.Candidate.Lineage
			}
			flags |= reportProvesTerm<<index | uint64(computeFingerprint(lineage))<<termFingerprintShift
		}
		if r.lastNotice.leader == id && r.lastNotice.index == r.commit {
			flags |= reportProvesCommit<<index | uint64(computeFingerprint(r.lastNotice.lineage))<<commitFingerprintShift
		}
	}
	return flags
}

// isProvenOld reports whether any report shows that the recovering replica in suspect had synced more than it has.
func (r *Replica) isProvenOld(suspect report) bool {
	return suspect.isRecovering && slices.ContainsFunc(r.recovery.reports, func(other report) bool {
		index := slices.Index(other.committed.Voters, suspect.from)
		return index >= 0 && (other.flags&(reportProvesTerm<<index) != 0 && suspect.term < other.term && r.isApplicable(other, termFingerprintShift, suspect) ||
			other.flags&(reportProvesCommit<<index) != 0 && suspect.last.Index < other.commit.Index && r.isApplicable(other, commitFingerprintShift, suspect))
	})
}

// isApplicable reports whether the evidence in other counts against suspect. A later report may show what the suspect has synced since
// its own. So it counts only until the suspect has had time to report again, unless it dates from another lineage than the suspect's latest.
func (r *Replica) isApplicable(other report, fingerprintShift int, suspect report) bool {
	findIndex := func(id topology.ReplicaID) int {
		return slices.IndexFunc(r.recovery.reports, func(candidate report) bool { return candidate.from == id })
	}
	if suspect.from == r.id || findIndex(other.from) < findIndex(suspect.from) || r.now < suspect.tick+3*r.config.ElectionTicks {
		return true
	}
	fingerprint := uint8(other.flags >> fingerprintShift)
	return fingerprint != computeFingerprint(suspect.lineage) && r.findPeerLineage(suspect.from) == suspect.lineage
}

// applyEvidence counts the local disk as lost if a report proves that, whatever an operator has said.
func (r *Replica) applyEvidence() {
	if r.isProvenOld(report{from: r.id, term: r.hard.Term, last: r.log.last(), isRecovering: true}) {
		r.hard.DataLoss = LossProven
		r.hardChanged = true
		r.recovery.vouch = notVouched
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
