package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// A request with accept_partial=false sends each part as a lookup first. The room that such a check has found is held for
// the write that follows, so that no other write takes it in between (journal/bugs/atomic-write-reserves-series.md).

// seriesCheckTicks exceeds the timeout of a write request.
const seriesCheckTicks = 4 * ticksPerSecond

// stalledCheckTicks is the age from which a hold may be part of a deadlock.
const stalledCheckTicks = ticksPerSecond / 2

// seriesCheck is the room that is held for one part.
type seriesCheck struct {
	shard    topology.ShardID
	key      row.BatchKey
	reserved store.SeriesBudget
	expiry   uint64
}

// holdCheck holds the room that admitSeries has found for the lookup p.
func (s *seriesMemory) holdCheck(g *group, p *proposal, key row.BatchKey) {
	s.releaseCheck(g, key)
	if p.reservedSeriesCount > 0 {
		reserved := store.SeriesBudget{SeriesCount: p.reservedSeriesCount, SizeBytes: p.reservedBytes}
		s.checks = append(s.checks, seriesCheck{shard: g.shard, key: key, reserved: reserved, expiry: s.now + seriesCheckTicks})
	}
}

// releaseCheck frees the room of the part with key, and of all expired checks.
func (s *seriesMemory) releaseCheck(g *group, key row.BatchKey) {
	if len(s.checks) > 0 {
		s.checks = slices.DeleteFunc(s.checks, func(check seriesCheck) bool {
			return check.shard == g.shard && check.key == key || s.now >= check.expiry
		})
	}
}

// findHeldBytes returns the memory that is held for the part with key.
func (s *seriesMemory) findHeldBytes(g *group, key row.BatchKey) (heldBytes int64, isHeld bool) {
	for _, check := range s.checks {
		if check.shard == g.shard && check.key == key && s.now < check.expiry {
			return check.reserved.SizeBytes, true
		}
	}
	return 0, false
}

// mayDeadlock reports whether the check with key must fail instead of waiting. Two requests can each hold room on one node
// and wait for the other's on another, so a check waits for a stalled hold only if that request has a lower hash than its own.
func (s *seriesMemory) mayDeadlock(key row.BatchKey) bool {
	return slices.ContainsFunc(s.checks, func(check seriesCheck) bool {
		isStalled := s.now < check.expiry && s.now+seriesCheckTicks >= check.expiry+stalledCheckTicks
		return isStalled && check.key.ID^check.key.Content > key.ID^key.Content
	})
}

// sumChecks returns the room in g that is held for the other parts of the request with key, and for other requests.
// A part may wait for the latter, but the former is never freed before its own request has ended.
func (s *seriesMemory) sumChecks(g *group, key row.BatchKey) (own, others store.SeriesBudget) {
	for _, check := range s.checks {
		if check.shard == g.shard && check.key == key || s.now >= check.expiry {
			continue
		}
		sum := &others
		if check.key.ID^check.key.Content == key.ID^key.Content { // This cancels the salt of sharding.Destination.DeriveBatchKey.
			sum = &own
		}
		sum.SizeBytes += check.reserved.SizeBytes
		if check.shard == g.shard {
			sum.SeriesCount += check.reserved.SeriesCount
		}
	}
	return own, others
}
