package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A change of leader takes a few round trips, whereas a refused proposal is resent only after whole
// ticks. So a replica holds the proposals that arrive meanwhile, which to the sender is
// a network delay: journal/tail-latency.md.
const (
	maxDeferralTicks     = 8
	maxDeferredProposals = 1024
)

// deferral holds a group's proposals until its leader change has ended, or until expiry.
type deferral struct {
	proposals []proposal
	sizeBytes int64
	expiry    uint64
	// isResuming keeps a proposal from being held twice.
	isResuming bool
}

// isChangingLeader reports whether the leader of term is this replica and is not ready, or is being succeeded.
func (g *group) isChangingLeader(term topology.Term) bool {
	return g.isLeader() && g.core.Term() == term && !g.core.IsReady() || g.core.Leader() == 0 && g.core.Term() == term+1
}

func (h *proposalHandler) canDeferProposal(g *group, p *proposal) bool {
	d := &g.deferral
	return g.isChangingLeader(p.Term) && !d.isResuming && len(d.proposals) < maxDeferredProposals && d.sizeBytes < h.maintenance.sealBytes/4
}

// deferProposal keeps a copy of p for resumeProposals.
func (h *proposalHandler) deferProposal(g *group, p *proposal) {
	d := &g.deferral
	if len(d.proposals) == 0 {
		d.expiry = h.now + maxDeferralTicks
	}
	deferred := *p
	deferred.data = slices.Clone(p.data)
	d.proposals = append(d.proposals, deferred)
	d.sizeBytes += int64(len(p.data))
}

func (h *proposalHandler) resumeProposals(g *group) {
	d := &g.deferral
	if g.isChangingLeader(d.proposals[0].Term) && h.now < d.expiry {
		return
	}
	proposals := d.proposals
	*d = deferral{isResuming: true}
	for i := range proposals {
		h.handleProposal(&proposals[i])
	}
	d.isResuming = false
}
