package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/series"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// maxQueuedDeletions bounds the deletions that a leader has yet to append, per shard.
	maxQueuedDeletions = 16
	// deletionTimeoutTicks ends a deletion for which its origin no longer waits.
	deletionTimeoutTicks = 10 * ticksPerSecond
)

// deletionQueue holds the deletions that a leader resolves in background jobs, oldest first. See store.Deletion.
type deletionQueue struct {
	queued []*queuedDeletion
	// holdsNamedRows is set between the first deletion's two passes and its append, so that no series is defined.
	holdsNamedRows bool
	// pendingDrops are the series that the first deletion may drop, or that the unapplied entry at barrierIndex drops.
	pendingDrops series.Set
	// barrierIndex must be applied before the next pass.
	barrierIndex topology.LogIndex
}

type queuedDeletion struct {
	proposal
	deletion   *store.Deletion
	expiryTick uint64
	// cancel is set while a pass runs.
	cancel context.CancelFunc
}

func (h *Host) queueDeletion(g *group, p *proposal) {
	q := &g.deletions
	for _, queued := range q.queued {
		if queued.RequestID == p.RequestID {
			queued.Proposal = p.Proposal
			return
		}
	}
	if len(q.queued) >= maxQueuedDeletions {
		h.answer(g, p, Rejected, fmt.Appendf(nil, "%d deletions are waiting", maxQueuedDeletions))
		return
	}
	queued := &queuedDeletion{proposal: *p, expiryTick: h.now + deletionTimeoutTicks}
	queued.data = slices.Clone(p.data)
	queued.deletion = g.store.NewDeletion(queued.data[RequestIDBytes:])
	q.queued = append(q.queued, queued)
	h.queueAdvance(g)
}

// advanceDeletions starts the next pass of g's first deletion, if it can.
func (h *Host) advanceDeletions(g *group) {
	q := &g.deletions
	isBarrierApplied := g.core.Applied() >= q.barrierIndex
	if q.pendingDrops != nil && isBarrierApplied && !q.holdsNamedRows {
		q.pendingDrops = nil
	}
	if len(q.queued) == 0 {
		return
	}
	switch first := q.queued[0]; {
	case h.now >= first.expiryTick:
		h.refuseDeletion(g, Rejected, "matching the selectors took more than 10 s; use fewer or simpler ones")
	case first.cancel != nil || !isBarrierApplied:
	case q.holdsNamedRows || !h.isResolvingDeletion: // First passes take one core at most. Second passes delay writes.
		h.runDeletionPass(g, first)
	}
}

func (h *Host) runDeletionPass(g *group, first *queuedDeletion) {
	q := &g.deletions
	isFirstPass := !q.holdsNamedRows
	h.isResolvingDeletion = h.isResolvingDeletion || isFirstPass
	ctx, cancel := context.WithCancel(h.ctx)
	first.cancel = cancel
	var err error
	h.runGroupJob(g, func() { err = first.deletion.Resolve(ctx) }, func() {
		cancel()
		first.cancel = nil
		if isFirstPass {
			h.resumeDeletions()
		}
		switch {
		case len(q.queued) == 0 || q.queued[0] != first:
		case g.isDropped || g.core.Term() != first.Term || !g.core.IsReady() || g.transfer.isInstalling || h.ctx.Err() != nil:
			h.refuseDeletion(g, frame.NotReady, "")
		case err != nil:
			h.refuseDeletion(g, Invalid, err.Error())
		case isFirstPass:
			q.holdsNamedRows = true
			q.pendingDrops, q.barrierIndex = first.deletion.DroppedSeries(), g.core.LastIndex()
		default:
			q.removeFirst()
			first.data = slices.Concat(first.data[:RequestIDBytes], first.deletion.Command())
			h.appendCommand(g, &first.proposal, row.BatchHeader{})
			q.pendingDrops, q.barrierIndex = first.deletion.DroppedSeries(), g.core.LastIndex()
		}
	})
}

// resumeDeletions lets another group start a first pass.
func (h *Host) resumeDeletions() {
	h.isResolvingDeletion = false
	for _, g := range h.sortedGroups {
		if len(g.deletions.queued) > 0 {
			h.queueAdvance(g)
		}
	}
}

func (q *deletionQueue) removeFirst() {
	q.queued = slices.Delete(q.queued, 0, 1)
	q.holdsNamedRows = false
}

// refuseDeletion answers g's first deletion, which is not appended.
func (h *Host) refuseDeletion(g *group, outcome Outcome, reason string) {
	first := g.deletions.queued[0]
	if first.cancel != nil {
		first.cancel()
	}
	g.deletions.removeFirst()
	h.answer(g, &first.proposal, outcome, []byte(reason))
}

// failDeletions runs when g stops leading.
func (h *Host) failDeletions(g *group) {
	for len(g.deletions.queued) > 0 {
		h.refuseDeletion(g, frame.NotLeader, "")
	}
	g.deletions = deletionQueue{}
}
