package replica

import (
	"context"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// expiredRecountTicks is the age at which a count is repeated, because expired series can be written again.
	expiredRecountTicks = 600 * ticksPerSecond
	// expiredRetryTicks replaces it for a count that an error has left incomplete.
	expiredRetryTicks = 10 * ticksPerSecond
)

// expiredSeries is a leader's count of the series that retention has emptied. They stay in the catalog, because
// silent_for lists them, and are exempt from SeriesLimitPerShard.
type expiredSeries struct {
	// term is that of the count, or 0 if a deletion or a floor has been applied since it began.
	term        topology.Term
	count       int
	isKnown     bool
	recountTick uint64
	// cancel is set while a count runs.
	cancel context.CancelFunc
}

// getCount returns 0 and false unless the count is valid in term.
func (e *expiredSeries) getCount(term topology.Term) (count int, isKnown bool) {
	if e.term != term {
		return 0, false
	}
	return e.count, e.isKnown
}

func (e *expiredSeries) invalidateCount() {
	e.term = 0
	if e.cancel != nil {
		e.cancel()
	}
}

// countExpiredSeries starts a count in the background if one is due, and reports whether g has a valid one.
func (s *seriesMemory) countExpiredSeries(g *group) (isKnown bool) {
	if s.options.SeriesLimitPerShard <= 0 || g.store.ReadingsFloor() == math.MinInt64 {
		return true
	}
	expired := &g.expiredSeries
	_, isKnown = expired.getCount(g.term)
	if expired.cancel != nil || isKnown && s.now < expired.recountTick {
		return isKnown
	}
	ctx, cancel := context.WithCancel(s.ctx)
	// An outdated count admits no series, however long ago the last request for one was.
	*expired = expiredSeries{term: g.term, cancel: cancel}
	var count int
	var err error
	s.runGroupJob(g, func() { count, err = g.store.CountExpiredSeries(ctx) }, func() {
		cancel()
		*expired = expiredSeries{term: expired.term, count: count, isKnown: true, recountTick: s.now + expiredRecountTicks}
		if err != nil {
			expired.recountTick = s.now + expiredRetryTicks
		}
	})
	return false
}
