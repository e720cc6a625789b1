package retention

import (
	"context"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// confirmationTimeout bounds one read of the settings for ConfirmWriteFloor.
	confirmationTimeout = 250 * time.Millisecond
	// confirmationBackoff follows a failed read, so that an outage of the metadata group delays few writes.
	confirmationBackoff = 5 * time.Second
)

// floorConfirmation is the last read of ConfirmWriteFloor.
type floorConfirmation struct {
	mutex     sync.Mutex
	startTime time.Time
	hasFailed bool
}

// WriteFloor returns the timestamp below which no series may be written, according to this node's cluster map.
func (s *Service) WriteFloor() int64 {
	current := s.current.Load()
	if current.Keep != "" {
		return current.Floors.Rollups
	}
	return current.Floors.Readings
}

// ConfirmWriteFloor is WriteFloor, but reflects every selector of kept series that was set before the call. If the metadata
// group does not answer, it returns the rollups floor, which never falls, and so leaves newer rows to the shards' leaders.
func (s *Service) ConfirmWriteFloor() int64 {
	rollupsFloor := s.current.Load().Floors.Rollups
	if s.WriteFloor() != rollupsFloor && s.config.Format.Allows(topology.Format6) && !s.refreshSettings() {
		return rollupsFloor
	}
	return s.WriteFloor()
}

// refreshSettings reports whether a linearizable read that started after the call has succeeded. Concurrent calls share one.
func (s *Service) refreshSettings() bool {
	callTime, last := time.Now(), &s.confirmation
	last.mutex.Lock()
	defer last.mutex.Unlock()
	if last.startTime.After(callTime) || last.hasFailed && time.Since(last.startTime) < confirmationBackoff {
		return !last.hasFailed
	}
	last.startTime = time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	_, err := s.config.Cluster.ReadMap(ctx, mapsync.Linearizable)
	last.hasFailed = err != nil
	return err == nil
}
