package directory

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

// A write with uncached sources first calls FindAssignedRoutes. While a fleet writes for the first time, that finds
// nothing, and doubles both the write's wait and the keys that the leader reads. So a relay then answers it from its cache.
const (
	growthPeriod = time.Second
	// A table is filling if it gains more than its size divided by fillingDivisor within growthPeriod.
	fillingDivisor = 16
)

// tableGrowth is what the positions in the leader's replies show.
type tableGrowth struct {
	periodStartTime time.Time
	startPosition   tablePosition
	fillingEndTime  time.Time
}

func (g *tableGrowth) observePosition(position tablePosition, now time.Time) {
	const countMask = 1<<positionCountBits - 1
	if now.Sub(g.periodStartTime) > growthPeriod || g.startPosition == 0 || position&^countMask != g.startPosition&^countMask {
		g.periodStartTime, g.startPosition = now, position
	} else if position-g.startPosition > position&countMask/fillingDivisor {
		g.fillingEndTime = now.Add(growthPeriod)
	}
}

// presumesUnassigned reports whether missing has only demands of FindAssignedRoutes, which may go unanswered at present.
func (r *Router) presumesUnassigned(missing *lookupRequest) bool {
	needsAnswer := func(demand sharding.Demand) bool { return demand.Weight > 0 || isReadDemand(demand) }
	if len(missing.farms) > 0 || slices.ContainsFunc(missing.demands, needsAnswer) || !r.hasRelays() {
		return false
	}
	now := r.config.Environment.Now()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return now.Before(r.growth.fillingEndTime)
}
