package replica

import (
	"context"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// expiredRetryTicks is the age at which a count is repeated if an error has left it incomplete.
const expiredRetryTicks = 10 * ticksPerSecond

// expiredSeries is the state of a leader's count of the series that retention has emptied. They stay in the catalog, because
// silent_for lists them, and are exempt from SeriesLimitPerShard.
type expiredSeries struct {
	// term is that of the count, or 0 if a deletion or a floor has been applied since it began.
	term        topology.Term
	isKnown     bool
	recountTick uint64
	// cancel is set while a count runs.
	cancel context.CancelFunc
}

// getExpiredCount returns 0 and false unless the count is valid in the current term.
func (g *group) getExpiredCount() (count int, isKnown bool) {
	if g.expiredSeries.term != g.term || !g.expiredSeries.isKnown {
		return 0, false
	}
	return g.store.GetExpiredSeriesCount(), true
}

func (g *group) invalidateExpiredCount() {
	g.expiredSeries.term = 0
	if g.expiredSeries.cancel != nil {
		g.expiredSeries.cancel()
	}
	g.store.ClearExpiredSeries()
}

// countExpiredSeries starts a count in the background if one is due, and reports whether g has a valid one.
func (s *seriesMemory) countExpiredSeries(g *group) (isKnown bool) {
	if s.options.SeriesLimitPerShard <= 0 || g.store.ReadingsFloor() == math.MinInt64 {
		return true
	}
	expired := &g.expiredSeries
	_, isKnown = g.getExpiredCount()
	if expired.cancel != nil || isKnown && s.now < expired.recountTick {
		return isKnown
	}
	ctx, cancel := context.WithCancel(s.ctx)
	// An outdated count admits no series, however long ago the last request for one was.
	*expired = expiredSeries{term: g.term, cancel: cancel}
	var err error
	s.runGroupJob(g, func() { _, err = g.store.CountExpiredSeries(ctx) }, func() {
		cancel()
		*expired = expiredSeries{term: expired.term, isKnown: true, recountTick: math.MaxUint64}
		if err != nil {
			expired.recountTick = s.now + expiredRetryTicks
		}
	})
	return false
}
