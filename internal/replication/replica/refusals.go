package replica

import (
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

// isFinalRefusal reports whether a client discards rows on outcome, which the leader has derived from its own state.
// Absent is final too: its sender may write the batch under another key.
func isFinalRefusal(outcome Outcome) bool {
	return outcome == SeriesLimit || outcome == Expired || outcome == Conflict || outcome == Invalid || outcome == Absent
}

// confirmRefusal answers p as a linearizable read would: once a majority has confirmed that g still leads, and
// its whole log is applied. A deposed leader lacks later series, and its last entries may never commit.
func (s *groupSet) confirmRefusal(g *group, p *proposal, outcome Outcome, detail []byte) {
	origin, attempt := p.origin, p.Attempt
	addResult := func(outcome Outcome, detail []byte) {
		s.outbox.AddResult(origin, g.shard, &frame.Result{Attempt: attempt, Outcome: outcome, Route: g.route(), Detail: detail})
	}
	if !g.isLeader() || len(g.reads) >= maxWaiters {
		addResult(frame.NotReady, nil)
		return
	}
	mark := g.store.Catalog().Mark()
	read := &Read{results: make([]ReadResult, 1), pendingCount: 1, Done: func(results []ReadResult) {
		if results[0].Err != nil {
			addResult(frame.NotReady, nil)
			return
		}
		results[0].Snapshot.Release()
		if outcome == SeriesLimit && g.store.Catalog().Mark() != mark { // A pending entry may have defined the refused series.
			addResult(frame.NotReady, []byte("other new series were being defined"))
			return
		}
		addResult(outcome, detail)
	}}
	g.reads = append(g.reads, pendingRead{read: read, round: g.core.RequestRead(), index: g.core.LastIndex()})
	s.queueAdvance(g)
}
