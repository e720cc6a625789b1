package membership

import (
	"context"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// The first map of a large cluster spreads through a tree over the sorted seeds, whose root is the coordinator.
// A node has at most seedFanOut callers there, so they can ask far more often than all founders can ask the coordinator.
const (
	seedFanOut = 16
	// The creation follows a poll. So the interval is minParentInterval after each, and then grows by a quarter per call.
	minParentInterval = 25 * time.Millisecond
	maxParentInterval = 5 * time.Second
)

// findParentSeed returns the address of this node's parent, or "" if the node has not been polled or the seeds are too few for a tree.
func (m *Member) findParentSeed() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.seedIndex == 0 || len(m.local.Seeds) <= seedFanOut {
		return ""
	}
	return m.local.Seeds[(m.seedIndex-1)/seedFanOut]
}

// joinThroughParent returns nil once the node has an identity from its parent. formOrJoin covers a parent that has failed.
func (m *Member) joinThroughParent(ctx context.Context) error {
	var due <-chan time.Time
	for interval := minParentInterval; ; interval = min(interval+interval/4, maxParentInterval) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-m.polled:
			interval = minParentInterval
		case <-due:
			if _, err := m.joinThrough(ctx, m.findParentSeed()); err == nil || rpc.IsRefusal(err) {
				return err
			}
		}
		if m.findParentSeed() != "" {
			due = time.After(interval)
		}
	}
}
