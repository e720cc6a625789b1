package controller

import (
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// minControllerTimeout is how long the leader of the metadata group may go without a reconciliation in a small cluster.
const minControllerTimeout = 15 * time.Second

// controllerHealth is what a node reports about its controller. It has its own mutex, so a blocked controller cannot block a report.
type controllerHealth struct {
	mutex sync.Mutex
	// successTime is when the node last finished a reconciliation, or did not lead the metadata group.
	successTime  time.Time
	lastErr      error
	stalledMoves map[topology.ShardID]string
}

// recordSuccess retains stalledMoves, which must not change afterwards.
func (h *controllerHealth) recordSuccess(now time.Time, stalledMoves map[topology.ShardID]string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.successTime = now
	h.lastErr = nil
	h.stalledMoves = stalledMoves
}

func (h *controllerHealth) recordFailure(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastErr = err
}

// fillReport sets ControllerFailure and StalledMoves in the report of the metadata group's leader.
func (h *controllerHealth) fillReport(report *observation.NodeReport, now time.Time, timeout time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	report.StalledMoves = h.stalledMoves
	switch {
	case h.successTime.IsZero() || now.Sub(h.successTime) < timeout:
	case h.lastErr != nil:
		report.ControllerFailure = h.lastErr.Error()
	default:
		report.ControllerFailure = fmt.Sprintf("it has not finished a reconciliation within %v", timeout)
	}
}
