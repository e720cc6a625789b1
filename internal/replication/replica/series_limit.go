package replica

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// seriesReportTicks is how long a leader heeds a follower's report of its free memory for series.
	seriesReportTicks = 3 * HeartbeatTicks
	// seriesRefusalTicks is how long a refusal shows in the status, unless a deletion follows.
	seriesRefusalTicks = 600 * ticksPerSecond
)

// seriesMemory decides whether new series fit. A follower cannot refuse a committed entry, so the leader decides for
// all replicas of its shard.
type seriesMemory struct {
	*groupSet
	// reservedBytes is what the unapplied entries of this node's leaders may define.
	reservedBytes int64
	checks        []seriesCheck
	// reports come from the nodes whose catalogs fill over half of their limit.
	reports map[topology.NodeID]seriesReport
}

type seriesReport struct {
	freeBytes int64
	expiry    uint64
}

// tick tells the leaders of this node's replicas how much room is left, once that is scarce.
func (s *seriesMemory) tick() {
	if s.now%HeartbeatTicks != 0 {
		return
	}
	usedBytes, limitBytes := s.options.Shared.CatalogMemory()
	if usedBytes < limitBytes/2 || s.options.Shared.IsFreeingCatalogs() {
		return
	}
	reported := []topology.NodeID{0, s.options.Node}
	for _, g := range s.sortedGroups {
		if leader := g.leader.Node(); !slices.Contains(reported, leader) {
			reported = append(reported, leader)
			s.outbox.AddSeriesMemory(leader, uint64(max(0, limitBytes-usedBytes)))
		}
	}
}

func (s *seriesMemory) handleSeriesMemory(from topology.NodeID, freeBytes uint64) {
	if s.reports == nil {
		s.reports = map[topology.NodeID]seriesReport{}
	}
	s.reports[from] = seriesReport{freeBytes: int64(min(freeBytes, math.MaxInt64)), expiry: s.now + seriesReportTicks}
}

// findSeriesBudget returns the room for new series in g, without regard to unapplied entries.
func (s *seriesMemory) findSeriesBudget(g *group) store.SeriesBudget {
	usedBytes, limitBytes := s.options.Shared.CatalogMemory()
	budget := store.SeriesBudget{SeriesCount: math.MaxInt32, SizeBytes: limitBytes - usedBytes}
	if s.options.SeriesLimitPerShard > 0 {
		expiredCount, _ := g.getExpiredCount()
		budget.SeriesCount = s.options.SeriesLimitPerShard - g.store.Catalog().SeriesCount() + expiredCount
	}
	if len(s.reports) > 0 {
		for _, id := range g.core.Membership().Members() {
			if report := s.reports[id.Node()]; s.now < report.expiry {
				budget.SizeBytes = min(budget.SizeBytes, report.freeBytes)
			}
		}
	}
	return budget
}

// admitSeries reports whether all series that rows define fit, and sets p.reservedBytes. Otherwise it answers p.
func (s *seriesMemory) admitSeries(g *group, p *proposal, header row.BatchHeader, rows []byte) bool {
	if g.shard == topology.MetadataShard {
		return true
	}
	if expiredCount, _ := g.getExpiredCount(); expiredCount > 0 {
		s.countExpiredSeries(g)
	}
	budget := s.findSeriesBudget(g)
	ownChecks, otherChecks := s.sumChecks(g, header.Key)
	budget.SizeBytes -= ownChecks.SizeBytes
	budget.SeriesCount -= ownChecks.SeriesCount
	unreserved := budget
	unreserved.SizeBytes -= s.reservedBytes + otherChecks.SizeBytes
	unreserved.SeriesCount -= g.reservedSeriesCount + otherChecks.SeriesCount
	// Leaders on other nodes do not know of the hold, and may have filled the catalogs since the check.
	if heldBytes, isHeld := s.findHeldBytes(g, header.Key); isHeld {
		budget.SizeBytes = max(budget.SizeBytes, heldBytes)
		unreserved.SizeBytes = max(unreserved.SizeBytes, heldBytes)
	}
	refusedRows, reserved := g.store.ReserveSeries(rows, unreserved)
	if len(refusedRows) == 0 {
		p.reservedBytes = reserved.SizeBytes
		p.reservedSeriesCount = reserved.SeriesCount
		return true
	}
	// A client discards refused lines, so they wait while a deletion is freeing memory, or while only estimates fill it.
	// Neither makes room under the limit on the shard's series count.
	if s.options.Shared.IsFreeingCatalogs() {
		budget.SizeBytes = math.MaxInt64 / 2
	}
	// A new series takes at least a byte of rows, so a larger budget does not depend on the count.
	if budget.SeriesCount < len(rows) && !s.countExpiredSeries(g) {
		budget.SeriesCount = math.MaxInt32 // The rows wait for the count of expired series.
	}
	if unreserved != budget {
		refusedRows, _ = g.store.ReserveSeries(rows, budget)
	}
	switch {
	case len(refusedRows) == 0 && header.IsLookup && s.mayDeadlock(header.Key):
		s.answer(g, p, Rejected, []byte("another request holds the remaining room for new series"))
		return false
	case len(refusedRows) == 0:
		s.answer(g, p, frame.NotReady, []byte("new series are waiting for memory, or for earlier ones to commit"))
		return false
	default:
		s.answer(g, p, SeriesLimit, frame.EncodeOrdinals(refusedRows))
	}
	g.seriesRefusalExpiry = s.now + seriesRefusalTicks
	return false
}

// isNearSeriesLimit reports whether g has lately refused a new series, or soon will.
func (s *seriesMemory) isNearSeriesLimit(g *group) bool {
	_, limitBytes := s.options.Shared.CatalogMemory()
	return g.shard != topology.MetadataShard && (s.now < g.seriesRefusalExpiry || s.findSeriesBudget(g).SizeBytes < limitBytes/10)
}
