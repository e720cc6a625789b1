package replica

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// suspectTicks is how long a write waits for an answer before it asks whether its leaders have changed.
	// Silence alone causes no resend: under overload that would only add load.
	suspectTicks = 8
	// overloadTicks is the delay before the one retry of a part that an overloaded leader has refused.
	overloadTicks = 10
)

// Write is a request's commands on their way to their shards' leaders.
type Write struct {
	Parts      []Part
	IsBackfill bool
	// Done is called once, when every part has its outcome.
	Done func()

	// partDone, if set, is called with the index of each part that gets its outcome.
	partDone func(index int)
	// extraCallerCount is the number of callers of a combined write, less one.
	extraCallerCount int

	attempts     []attempt
	pendingCount int
	startTick    uint64
	// scanTick is the next tick at which an attempt may be due, unless a leader changes.
	scanTick uint64
	// slot is the index in router.writes.
	slot int
}

// attempt tracks one Part. Each send names one leader term, and only that term
// can append it; a resend first searches the log. So a part applies at most once.
type attempt struct {
	write     *Write
	part      *Part
	index     int // Of part in write.Parts.
	route     *route
	requestID uint64
	number    uint64
	peer      *peer
	term      uint64
	// incarnation is the peer's process as known at the last send.
	incarnation uint64
	// sequence is the greatest number of a frame with a send. The leader drops an original only if its resend's frame has a greater one.
	sequence uint64
	// searchAfter was committed before the first send that may have been appended.
	searchAfter uint64
	// retryTick is the earliest tick for another send in the same term.
	retryTick uint64
	// isInFlight means that the last send has no answer; isUncertain that an earlier one may have been appended.
	isInFlight, isUncertain, isDone bool
}

// router is the origin node's side of writes.
type router struct {
	routes            shardTable[route]
	confirmationCount uint64
	queries           queryQueue
	writes            []*Write
	// callerCount is the number of callers of writes.
	callerCount int
	attempts    attemptTable
	// finishedBytes sums the commands that got their outcome, until the Engine resets it.
	finishedBytes int64
	// needsScan means that time has passed or, with hasLeaderChanged, that any write may be due.
	needsScan, hasLeaderChanged bool
}

// StartWrite sends each part to its leader, and keeps trying until it has an outcome or CancelWrite is called.
func (h *Host) StartWrite(write *Write) {
	if len(write.Parts) == 0 {
		write.Done()
		return
	}
	write.attempts = slices.Grow(write.attempts[:0], len(write.Parts))[:len(write.Parts)]
	write.pendingCount, write.startTick, write.slot = len(write.Parts), h.now, len(h.router.writes)
	h.router.writes = append(h.router.writes, write)
	h.router.callerCount += 1 + write.extraCallerCount
	for i := range write.Parts {
		part := &write.Parts[i]
		*part = Part{Shard: part.Shard, Command: part.Command, Term: part.Term}
		write.attempts[i] = attempt{write: write, part: part, index: i, route: h.findRoute(part.Shard)}
		h.router.attempts.add(&write.attempts[i])
	}
	h.dispatchWrite(write)
}

// CancelWrite gives each waiting part the outcome Rejected or Unknown.
func (h *Host) CancelWrite(write *Write) {
	for i := 0; i < len(write.attempts) && write.pendingCount > 0; i++ {
		a := &write.attempts[i]
		if a.isDone {
			continue
		}
		reason := a.part.Reason
		if a.isInFlight {
			reason = fmt.Sprintf("its leader, node %d, did not confirm a majority in time", a.peer.node)
		} else if reason == "" {
			reason = "no leader is reachable"
		}
		h.refuse(a, Rejected, reason)
	}
}

func (h *Host) scanWrites() {
	hasLeaderChanged := h.router.hasLeaderChanged
	h.router.needsScan, h.router.hasLeaderChanged = false, false
	// Descending, because a finished write is replaced by the last one.
	for i := len(h.router.writes) - 1; i >= 0; i-- {
		if write := h.router.writes[i]; hasLeaderChanged || h.now >= write.scanTick {
			h.dispatchWrite(write)
		}
	}
}

func (h *Host) dispatchWrite(write *Write) {
	write.scanTick = max(write.startTick+suspectTicks, h.now+heartbeatTicks)
	for i := 0; i < len(write.attempts) && write.pendingCount > 0; i++ {
		if a := &write.attempts[i]; !a.isDone {
			h.dispatch(a)
		}
	}
}

// dispatch sends a if it is new, was refused, or its leader has been replaced.
func (h *Host) dispatch(a *attempt) {
	r, write := a.route, a.write
	isLeaderUnknown := r.leader == 0 || r.term < a.part.Term
	if isLeaderUnknown || h.now >= r.trustTick && (a.number > 1 || h.now-write.startTick >= suspectTicks) {
		h.queryLeader(a.part.Shard, r, isLeaderUnknown)
	}
	switch {
	case isLeaderUnknown:
		write.scanTick = min(write.scanTick, r.nextQueryTick)
	case a.part.Term != 0 && r.term > a.part.Term:
		h.refuse(a, Rejected, fmt.Sprintf("term %d has ended", a.part.Term))
	case r.term > a.term, !a.isInFlight && h.now >= a.retryTick:
		h.sendAttempt(a, r)
	case !a.isInFlight:
		write.scanTick = min(write.scanTick, a.retryTick)
	}
}

// endSend stops waiting for the answer to a's last send, and allows another after delayTicks.
func (h *Host) endSend(a *attempt, delayTicks uint64) {
	a.isInFlight, a.retryTick = false, h.now+delayTicks
	a.write.scanTick = min(a.write.scanTick, a.retryTick)
}

func (h *Host) sendAttempt(a *attempt, r *route) {
	p := h.beginOrderedRecord(r.leader, recordProposal, a.part.Shard, a.sequence)
	a.sequence = max(a.sequence, p.sequence)
	a.isUncertain = a.isUncertain || a.isInFlight
	if a.isUncertain {
		h.counters.Resends++
		if consensus.EpochOf(r.term) != consensus.EpochOf(a.term) { // A forced recovery reuses indexes.
			a.searchAfter = 0
		}
	} else {
		a.searchAfter = r.commit
		if g := h.groups.find(a.part.Shard); g != nil && consensus.EpochOf(g.core.Term()) == consensus.EpochOf(r.term) {
			a.searchAfter = max(a.searchAfter, g.core.Commit())
		}
	}
	a.number++
	a.peer, a.incarnation, a.term, a.isInFlight = p, p.incarnation, r.term, true
	p.frame = appendProposal(p.frame, &proposal{
		sender: sender{requestID: a.requestID, attempt: a.number},
		term:   a.term, isResend: a.isUncertain, isBackfill: a.write.IsBackfill, searchAfter: a.searchAfter,
	}, a.part.Command)
	if p != &h.peers.loopback {
		p.sent = append(p.sent, sender{requestID: a.requestID, attempt: a.number})
	}
}

// handleUnsent notes that the frame with this attempt never left the node.
func (h *Host) handleUnsent(sent sender) {
	if a := h.router.attempts.find(sent.requestID); a != nil && a.number == sent.attempt && a.isInFlight {
		h.endSend(a, heartbeatTicks)
		a.part.Reason = fmt.Sprintf("its leader, node %d, is unreachable", a.peer.node)
	}
}

func (h *Host) handleResult(from topology.NodeID, shard topology.ShardID, r *result) {
	h.handleRouteInfo(from, shard, r.route)
	a := h.router.attempts.find(r.requestID)
	if a == nil {
		return
	}
	part := a.part
	part.Epoch = consensus.EpochOf(r.route.term)
	if r.verdict == verdictCommitted {
		if len(r.detail) > 0 {
			part.Resolution = slices.Clone(r.detail)
		}
		h.finish(a, Committed, "")
		return
	}
	if r.attempt != a.number {
		return
	}
	h.endSend(a, min(a.number, heartbeatTicks))
	part.Reason = string(r.detail)
	switch r.verdict {
	case verdictNotLeader:
		// A later process cannot tell whether its predecessor appended a duplicate of the frame.
		a.isUncertain = a.isUncertain || a.peer.incarnation != a.incarnation
	case verdictDeposed:
		a.isUncertain = true
	case verdictUndecidable:
		h.finish(a, Unknown, "the leader changed, and the write's entry may already be compacted")
	case verdictOverloaded:
		if h.endSend(a, overloadTicks); h.now-a.write.startTick >= overloadTicks {
			h.refuse(a, Rejected, part.Reason)
		}
	case verdictConflict:
		h.refuse(a, Conflict, "the batch ID was recently used with different content")
	case verdictStaleEpoch:
		h.refuse(a, StaleEpoch, "the shard epoch has changed")
	case verdictSeriesLimit:
		part.RefusedRows = decodeOrdinals(r.detail)
		h.refuse(a, SeriesLimit, "the series limit is reached")
	case verdictExpired:
		part.RefusedRows = decodeOrdinals(r.detail)
		h.refuse(a, Expired, "the retention floor has passed some readings")
	case verdictInvalid:
		h.refuse(a, Invalid, part.Reason)
	}
	if !a.isDone {
		h.dispatch(a)
	}
}

// refuse ends a with outcome, or with Unknown if one of its sends may still take effect.
func (h *Host) refuse(a *attempt, outcome Outcome, reason string) {
	if a.isInFlight || a.isUncertain {
		outcome = Unknown
	}
	h.finish(a, outcome, reason)
}

func (h *Host) finish(a *attempt, outcome Outcome, reason string) {
	a.isDone, a.isInFlight, a.part.Outcome, a.part.Reason = true, false, outcome, reason
	h.router.attempts.remove(a)
	h.router.finishedBytes += int64(len(a.part.Command))
	write := a.write
	if write.partDone != nil {
		write.partDone(a.index)
	}
	if write.pendingCount--; write.pendingCount > 0 {
		return
	}
	writes := h.router.writes
	last := len(writes) - 1
	writes[write.slot] = writes[last]
	writes[write.slot].slot = write.slot
	writes[last] = nil
	h.router.writes = writes[:last]
	h.router.callerCount -= 1 + write.extraCallerCount
	write.Done()
}
