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

// evidenceKind indexes the lineages under which those voters did so.
type evidenceKind int

const (
	termEvidence evidenceKind = iota
	commitEvidence
	evidenceKindCount
)

// fingerprintShift locates the byte of a report's flags that holds the fingerprint of that lineage.
func (kind evidenceKind) fingerprintShift() int { return 48 + 8*int(kind) }

// computeFingerprint reduces a lineage to a byte other than 0.
func computeFingerprint(lineage uint64) uint8 { return uint8(lineage%255 + 1) }

// commitNotice is a commit index and the leader that announced it, who had synced its log through that index.
type commitNotice struct {
	leader topology.ReplicaID
	index  topology.LogIndex
	// lineage is the receiver's record of that leader at the time.
	lineage uint64
}

// describeEvidence returns the report flags that say what other voters have synced, and under which lineages.
func (r *Replica) describeEvidence() (flags uint64, lineages [evidenceKindCount]uint64) {
	addEvidence := func(kind evidenceKind, flag, lineage uint64) {
		flags |= flag | uint64(computeFingerprint(lineage))<<kind.fingerprintShift()
		if r.config.Format.Allows(topology.Format7) {
			flags |= reportHasLineages
			lineages[kind] = lineage
		}
	}
	for index, id := range r.committedMembership().Voters {
		if r.hard.Vote == id {
			lineage := r.findPeerLineage(id) // For a vote that release 0.5.0 has stored.
			if r.hard.Candidate.Term == r.hard.Term {
				lineage = r.hard.Candidate.Lineage
			}
			addEvidence(termEvidence, reportProvesTerm<<index, lineage)
		}
		if r.lastNotice.leader == id && r.lastNotice.index == r.commit {
			addEvidence(commitEvidence, reportProvesCommit<<index, r.lastNotice.lineage)
		}
	}
	return flags, lineages
}

// isProvenOld reports whether any report shows that the recovering replica in suspect had synced more than it has.
func (r *Replica) isProvenOld(suspect report) bool {
	return suspect.isRecovering && slices.ContainsFunc(r.recovery.reports, func(other report) bool {
		index := slices.Index(other.committed.Voters, suspect.from)
		return index >= 0 && (other.flags&(reportProvesTerm<<index) != 0 && suspect.term < other.term && r.isApplicable(other, termEvidence, suspect) ||
			other.flags&(reportProvesCommit<<index) != 0 && suspect.last.Index < other.commit.Index && r.isApplicable(other, commitEvidence, suspect))
	})
}

// isApplicable reports whether the evidence in other counts against suspect. A later report may show what the suspect has synced since
// its own. So it counts only until the suspect has had time to report again, unless it dates from another lineage than the suspect's latest.
func (r *Replica) isApplicable(other report, kind evidenceKind, suspect report) bool {
	findIndex := func(id topology.ReplicaID) int {
		return slices.IndexFunc(r.recovery.reports, func(candidate report) bool { return candidate.from == id })
	}
	if suspect.from == r.id || findIndex(other.from) < findIndex(suspect.from) || r.now < suspect.tick+3*r.config.ElectionTicks {
		return true
	}
	isOfOtherLineage := uint8(other.flags>>kind.fingerprintShift()) != computeFingerprint(suspect.lineage) ||
		other.flags&reportHasLineages != 0 && other.evidenceLineages[kind] != suspect.lineage
	return isOfOtherLineage && r.findPeerLineage(suspect.from) == suspect.lineage
}

// applyEvidence counts the local disk as lost if a report proves that, whatever an operator has said.
func (r *Replica) applyEvidence() {
	if r.isProvenOld(report{from: r.id, term: r.hard.Term, last: r.log.last(), isRecovering: true}) {
		r.hard.DataLoss = LossProven
		r.hardChanged = true
		r.recovery.vouch = notVouched
	}
}

// commitCheck asks the reporters again whether they lack a committed entry. Their reports may precede that commit, even if they arrived later.
type commitCheck struct {
	commit Position
	nonce  uint64
	// lacking have answered with a log that ends before commit.
	lacking []topology.ReplicaID
}

// listReportersLackingCommit returns the replicas whose latest report ends before recovery.reportedCommit.
func (r *Replica) listReportersLackingCommit() (lacking []topology.ReplicaID) {
	for _, report := range r.recovery.reports {
		if report.last.IsOlderThan(r.recovery.reportedCommit) {
			lacking = append(lacking, report.from)
		}
	}
	return lacking
}

// completesLackingMajority reports whether this replica lacks recovery.reportedCommit, and is a majority together with others.
func (r *Replica) completesLackingMajority(others []topology.ReplicaID) bool {
	return r.log.last().IsOlderThan(r.recovery.reportedCommit) && r.reportedMembership().hasMajority(append(others, r.id))
}

// startCommitCheck polls the reporters that seem to lack a committed entry, if they and this replica are a majority.
func (r *Replica) startCommitCheck() {
	state := r.recovery
	lacking := r.listReportersLackingCommit()
	if r.isPrePolling() || !r.completesLackingMajority(lacking) {
		return
	}
	if state.commitCheck.commit != state.reportedCommit {
		state.commitCheck = commitCheck{commit: state.reportedCommit, nonce: r.config.Random.Uint64()}
	}
	for _, id := range lacking {
		if !slices.Contains(state.commitCheck.lacking, id) {
			r.send(Message{Kind: MessagePoll, Flag: true, To: id, Nonce: state.commitCheck.nonce})
		}
	}
}

// recordReport notes the answer of a replica that still lacks the commit.
func (c *commitCheck) recordReport(m *Message) {
	if m.Nonce == c.nonce && m.Position.IsOlderThan(c.commit) && !slices.Contains(c.lacking, m.From) {
		c.lacking = append(c.lacking, m.From)
	}
}

// isCommitMissingFromMajority reports whether this replica and its reporters include a majority that lacks a committed entry. One of them has lost it.
func (r *Replica) isCommitMissingFromMajority() bool {
	check := &r.recovery.commitCheck
	confirmed := slices.DeleteFunc(r.listReportersLackingCommit(), func(id topology.ReplicaID) bool { return !slices.Contains(check.lacking, id) })
	return check.commit == r.recovery.reportedCommit && r.completesLackingMajority(confirmed)
}
