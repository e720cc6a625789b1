package routing

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// suspectTicks is how long a write waits for an answer before it asks whether its leaders have changed.
	// Silence alone causes no resend: under overload that would only add load.
	suspectTicks = 8
	// liveSuspectTicks replaces it while frames arrive from the leader's node, which answers by itself once it no longer leads.
	// On a congested network the queries would otherwise be most of the frames: journal/scale-with-dashboards.md.
	liveSuspectTicks = 40
	// retryTicks is the interval between checks of a slow write, and the longest delay of an ordinary retry.
	retryTicks = 4
	// overloadTicks is the delay before the one retry of a part that an overloaded leader has refused.
	overloadTicks = 10
)

const expiryReason = "the retention floor has passed some readings"

// proposal tracks one Part. Each attempt names one leader term, and only that term
// can append it; a resend first searches the log. So a part applies at most once.
type proposal struct {
	write *Write
	part  *Part
	route *route
	// The last attempt went to node for term, while the node's process was known as incarnation.
	attempt     frame.Attempt
	node        topology.NodeID
	term        topology.Term
	incarnation uint64
	// searchAfter was committed before the first attempt that may have been appended.
	searchAfter topology.LogIndex
	// retryTick is the earliest tick for another attempt in the same term.
	retryTick uint64
	// isInFlight means that the last attempt has no answer; isUncertain that an earlier one may have been appended.
	isInFlight, isUncertain, isDone bool
}

// isLookup reports whether no leader ever appends the command, so that an attempt without an answer leaves nothing uncertain.
func (p *proposal) isLookup() bool {
	header, _, err := row.ParseBatch(p.part.Command)
	return err == nil && header.IsLookup
}

// Cancel gives each waiting part of write the outcome Rejected or Unknown.
func (r *Router) Cancel(write *Write) {
	for i := 0; i < len(write.proposals) && write.pendingCount > 0; i++ {
		p := &write.proposals[i]
		if p.isDone {
			continue
		}
		reason := p.part.Reason
		switch {
		case write.isHeld:
			reason = "the request timed out before it was sent"
		case p.isInFlight:
			reason = fmt.Sprintf("its leader, node %d, did not confirm a majority in time", p.node)
		case reason == "":
			reason = "no leader is reachable"
		}
		r.refuse(p, frame.Rejected, reason)
	}
}

func (r *Router) dispatchWrite(write *Write) {
	write.scanTick = max(write.startTick+suspectTicks, r.now+retryTicks)
	for i := 0; i < len(write.proposals) && write.pendingCount > 0; i++ {
		if p := &write.proposals[i]; !p.isDone {
			r.dispatch(p)
		}
	}
}

// dispatch sends p if it is new, was refused, or its leader has been replaced.
func (r *Router) dispatch(p *proposal) {
	route := p.route
	write := p.write
	isLeaderUnknown := route.Leader == 0 || route.Term < p.part.Term
	if isLeaderUnknown || r.suspectsLeader(p) {
		r.recordDemand()
		r.queryLeader(p.part.Shard, route, queryForWrite, isLeaderUnknown)
	}
	switch {
	case isLeaderUnknown:
		write.scanTick = min(write.scanTick, route.nextQueryTick)
	case p.part.Term != 0 && route.Term > p.part.Term:
		r.refuse(p, frame.Rejected, fmt.Sprintf("term %d has ended", p.part.Term))
	case route.Term > p.term, !p.isInFlight && r.now >= p.retryTick:
		r.sendAttempt(p)
	case !p.isInFlight:
		write.scanTick = min(write.scanTick, p.retryTick)
	}
}

// suspectsLeader reports whether p has waited long enough for its shard's known leader to have been replaced.
func (r *Router) suspectsLeader(p *proposal) bool {
	age := r.now - p.write.startTick
	if p.isInFlight && r.now < r.senders[p.node].silenceTick {
		return age >= liveSuspectTicks && r.now >= p.route.trustTick+liveSuspectTicks
	}
	return (p.attempt.Number > 1 || age >= suspectTicks) && r.now >= p.route.trustTick
}

// endAttempt stops waiting for the answer to p's last attempt, and allows another after delayTicks.
func (r *Router) endAttempt(p *proposal, delayTicks uint64) {
	p.isInFlight = false
	p.retryTick = r.now + delayTicks
	p.write.scanTick = min(p.write.scanTick, p.retryTick)
}

func (r *Router) sendAttempt(p *proposal) {
	route := p.route
	shard := p.part.Shard
	p.isUncertain = (p.isUncertain || p.isInFlight) && !p.isLookup()
	if p.isUncertain {
		r.resendCount++
		if !consensus.AreOfOneHistory(route.Term, p.term) { // A forced recovery reuses indexes.
			p.searchAfter = 0
		}
	} else {
		p.searchAfter = route.Commit
		local, hasReplica := r.options.FindLocalReplica(shard)
		if hasReplica && consensus.AreOfOneHistory(local.Term, route.Term) {
			p.searchAfter = max(p.searchAfter, local.Commit)
		}
	}
	p.attempt.Number++
	p.node = route.Leader
	p.term = route.Term
	p.incarnation = r.senders[route.Leader].incarnation
	p.isInFlight = true
	sent := frame.Proposal{Attempt: p.attempt, Term: p.term, IsResend: p.isUncertain, IsBackfill: p.write.IsBackfill, SearchAfter: p.searchAfter}
	sent.NameChecksum, sent.Scope = p.part.NameChecksum, p.part.Scope
	if r.options.Format.Allows(topology.Format6) {
		sent.SchemaChecksum = p.part.SchemaChecksum
	}
	r.options.Outbox.AddProposal(route.Leader, shard, &sent, p.part.Command)
}

// HandleUnsent notes that the frame with this attempt never left the node.
func (r *Router) HandleUnsent(attempt frame.Attempt) {
	if p := r.proposals.find(attempt.RequestID); p != nil && p.attempt == attempt && p.isInFlight {
		r.endAttempt(p, retryTicks)
		p.part.Reason = fmt.Sprintf("its leader, node %d, is unreachable", p.node)
	}
}

// RecordIncarnation precedes the records of each frame from node.
func (r *Router) RecordIncarnation(node topology.NodeID, incarnation uint64) {
	r.senders[node] = sender{incarnation: incarnation, silenceTick: r.now + suspectTicks}
}

// HandleResult processes a leader's answer. It retains nothing of result.
func (r *Router) HandleResult(from topology.NodeID, shard topology.ShardID, result *frame.Result) {
	r.HandleRoute(from, shard, result.Route)
	p := r.proposals.find(result.RequestID)
	if p == nil {
		return
	}
	part := p.part
	part.Epoch = result.Epoch()
	if result.Outcome == frame.Repeated {
		part.Repetition = frame.DecodeRepetition(result.Detail)
		r.finish(p, frame.Committed, "")
		return
	}
	if result.Outcome == frame.Committed {
		if len(result.Detail) > 0 {
			part.Resolution = slices.Clone(result.Detail)
		}
		r.finish(p, frame.Committed, "")
		return
	}
	if result.Outcome == frame.Described {
		part.Resolution = slices.Clone(result.Detail)
		r.finish(p, frame.Described, "")
		return
	}
	if result.Attempt != p.attempt {
		return
	}
	r.endAttempt(p, min(p.attempt.Number, retryTicks))
	part.Reason = string(result.Detail)
	r.handleRefusal(p, result)
	if !p.isDone {
		r.dispatch(p)
	}
}

// handleRefusal finishes p unless another attempt may succeed.
func (r *Router) handleRefusal(p *proposal, result *frame.Result) {
	part := p.part
	switch result.Outcome {
	case frame.NotLeader:
		// A later process cannot tell whether its predecessor appended a duplicate of the frame.
		p.isUncertain = p.isUncertain || r.senders[p.node].incarnation != p.incarnation
	case frame.Unknown:
		p.isUncertain = true
	case frame.Compacted:
		r.finish(p, frame.Unknown, "the leader changed, and the write's entry may already be compacted")
	case frame.Rejected:
		r.endAttempt(p, overloadTicks)
		if r.now-p.write.startTick >= overloadTicks {
			r.refuse(p, frame.Rejected, part.Reason)
		}
	case frame.Conflict:
		r.refuse(p, frame.Conflict, "the batch ID was recently used with different content")
	case frame.StaleEpoch:
		r.refuse(p, frame.StaleEpoch, "the shard epoch has changed")
	case frame.Dropped:
		r.refuse(p, frame.Dropped, "a deletion or a loss of data has invalidated the cached IDs of its series")
	case frame.SeriesLimit:
		part.RefusedRows = frame.DecodeOrdinals(result.Detail)
		r.refuse(p, frame.SeriesLimit, "the series limit is reached")
	case frame.Expired:
		part.RefusedRows = frame.DecodeOrdinals(result.Detail)
		r.refuse(p, frame.Expired, expiryReason)
	case frame.ExpiredWithFingerprints:
		part.RefusedRows, part.ExpiredFingerprints = frame.DecodeExpiry(result.Detail)
		r.refuse(p, frame.Expired, expiryReason)
	case frame.Omitted:
		part.RefusedRows = frame.DecodeOrdinals(result.Detail)
		r.refuse(p, frame.Omitted, "an earlier attempt was stored without some rows")
	case frame.Absent:
		r.refuse(p, frame.Absent, "the record of the batch ID was not found")
	case frame.Invalid, frame.Forbidden:
		r.refuse(p, result.Outcome, part.Reason)
	}
}

// refuse ends p with outcome, or with Unknown if one of its attempts may still take effect.
func (r *Router) refuse(p *proposal, outcome frame.Outcome, reason string) {
	if p.isInFlight || p.isUncertain {
		if !p.isLookup() {
			outcome = frame.Unknown
		}
	}
	r.finish(p, outcome, reason)
}

func (r *Router) finish(p *proposal, outcome frame.Outcome, reason string) {
	if outcome != frame.Unknown && outcome != frame.Rejected && outcome != frame.Described { // A leader without a majority still describes.
		p.route.answerTick = r.now
		p.route.isStalled = false
	}
	p.isDone = true
	p.isInFlight = false
	p.part.Outcome = outcome
	p.part.Reason = reason
	r.proposals.remove(p)
	r.finishedBytes += int64(len(p.part.Command))
	p.write.pendingCount--
	if p.write.pendingCount == 0 {
		r.removeWrite(p.write)
		p.write.Done()
	}
}

// HandleDisconnect forgets the leaderships of node, and resends what it has not answered.
func (r *Router) HandleDisconnect(node topology.NodeID) {
	for _, route := range r.routes {
		if route.Leader == node {
			route.Leader = 0
			route.isQueryUnanswered = true
		}
	}
	for _, write := range r.writes {
		for i := range write.proposals {
			if p := &write.proposals[i]; p.isInFlight && p.node == node {
				p.isUncertain = true
				r.endAttempt(p, 1)
			}
		}
	}
}
