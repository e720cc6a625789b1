package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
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
	// holdsNamedRows is set between the first deletion's first pass and its append, so that no series is defined.
	holdsNamedRows bool
	// pendingDrops are the series that the first deletion may drop, or that the unapplied entry at barrierIndex drops.
	pendingDrops series.Set
	// barrierIndex must be applied before the next pass.
	barrierIndex topology.LogIndex
	history      deletionHistory
}

// deletionResolver runs the passes of the queued deletions of all groups.
type deletionResolver struct {
	*groupSet
	// appendDeletion is proposalHandler.appendDeletion.
	appendDeletion func(*group, *proposal)
	// isResolvingDeletion is set while the first pass of any deletion runs.
	isResolvingDeletion bool
}

type queuedDeletion struct {
	proposal
	deletion   *store.Deletion
	expiryTick uint64
	// cancel is set while a pass runs.
	cancel context.CancelFunc
}

func (r *deletionResolver) queueDeletion(g *group, p *proposal) {
	q := &g.deletions
	for _, queued := range q.queued {
		if queued.RequestID == p.RequestID {
			queued.Proposal = p.Proposal
			return
		}
	}
	if len(q.queued) >= maxQueuedDeletions {
		r.answer(g, p, Rejected, fmt.Appendf(nil, "%d deletions are waiting", maxQueuedDeletions))
		return
	}
	queued := &queuedDeletion{proposal: *p, expiryTick: r.now + deletionTimeoutTicks}
	queued.data = slices.Clone(p.data)
	queued.deletion = g.store.NewDeletion(queued.data[RequestIDBytes:])
	q.queued = append(q.queued, queued)
	r.queueAdvance(g)
}

// advanceDeletions starts the next pass of g's first deletion, if it can.
func (r *deletionResolver) advanceDeletions(g *group) {
	q := &g.deletions
	isBarrierApplied := g.core.Applied() >= q.barrierIndex
	if q.pendingDrops != nil && isBarrierApplied && !q.holdsNamedRows {
		q.pendingDrops = nil
	}
	if len(q.queued) == 0 {
		return
	}
	switch first := q.queued[0]; {
	case r.now >= first.expiryTick && !isBarrierApplied:
		r.refuseDeletion(g, Rejected, "earlier writes were not applied within 10 s")
	case r.now >= first.expiryTick:
		r.refuseDeletion(g, Rejected, "matching the selectors took more than 10 s; use fewer or simpler ones")
	case first.cancel != nil || !isBarrierApplied:
	case q.holdsNamedRows || !r.isResolvingDeletion: // First passes take one core at most. Later passes delay writes.
		r.runDeletionPass(g, first)
	}
}

func (r *deletionResolver) runDeletionPass(g *group, first *queuedDeletion) {
	q := &g.deletions
	isFirstPass := !q.holdsNamedRows
	r.isResolvingDeletion = r.isResolvingDeletion || isFirstPass
	ctx, cancel := context.WithCancel(r.ctx)
	first.cancel = cancel
	var err error
	r.runGroupJob(g, func() { err = first.deletion.Resolve(ctx) }, func() {
		cancel()
		first.cancel = nil
		if isFirstPass {
			r.resumeDeletions()
		}
		switch {
		case len(q.queued) == 0 || q.queued[0] != first:
		case g.isDropped || g.core.Term() != first.Term || !g.core.IsReady() || g.transfer.isInstalling || r.ctx.Err() != nil:
			r.refuseDeletion(g, frame.NotReady, "")
		case err != nil:
			r.refuseDeletion(g, Invalid, err.Error())
		case !first.deletion.IsFinal():
			q.holdsNamedRows = true
			q.pendingDrops = first.deletion.DroppedSeries()
			q.barrierIndex = g.core.LastIndex()
		default:
			q.removeFirst()
			first.data = slices.Concat(first.data[:RequestIDBytes], first.deletion.Command())
			r.appendDeletion(g, &first.proposal)
			q.pendingDrops = first.deletion.DroppedSeries()
			q.barrierIndex = g.core.LastIndex()
		}
	})
}

// resumeDeletions lets another group start a first pass.
func (r *deletionResolver) resumeDeletions() {
	r.isResolvingDeletion = false
	for _, g := range r.sortedGroups {
		if len(g.deletions.queued) > 0 {
			r.queueAdvance(g)
		}
	}
}

func (q *deletionQueue) removeFirst() {
	q.queued = slices.Delete(q.queued, 0, 1)
	q.holdsNamedRows = false
}

// refuseDeletion answers g's first deletion, which is not appended.
func (r *deletionResolver) refuseDeletion(g *group, outcome Outcome, reason string) {
	first := g.deletions.queued[0]
	if first.cancel != nil {
		first.cancel()
	}
	g.deletions.removeFirst()
	r.answer(g, &first.proposal, outcome, []byte(reason))
}

// failDeletions runs when g stops leading.
func (r *deletionResolver) failDeletions(g *group) {
	for len(g.deletions.queued) > 0 {
		r.refuseDeletion(g, frame.NotLeader, "")
	}
	g.deletions = deletionQueue{}
}
