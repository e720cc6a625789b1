// Package clock gives a node the cluster's time, which no minority of the metadata group's clocks can falsify.
//
// Of the clocks that answer, a majority of the group has reached one time, and a majority has not passed another. Every majority
// has a correct clock, so those two times bound the true one. If all clocks answer in a group of three or five, both are the median.
// The monotonic clock advances the bounds between two readings.
package clock

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// Tolerance is the greatest difference from the cluster's time at which a node uses its own clock.
	Tolerance = time.Minute
	// refreshInterval applies while the node's clock agrees with both bounds. In a large cluster, whose retry interval
	// is long, retriesPerRefresh of those apply instead. That bounds the calls that a node of the metadata group receives.
	refreshInterval   = time.Minute
	retriesPerRefresh = 30
	// maxReadingError covers the latency of a Reader, and the whole seconds of release 0.6.0.
	maxReadingError = time.Second + readTimeout
)

// Config configures a Clock.
type Config struct {
	Read Reader
	// ListNodes returns the nodes of the metadata group, and GetNodeID the ID of this node.
	ListNodes func() []topology.NodeID
	GetNodeID func() topology.NodeID
}

// Clock is safe for concurrent use. A nil Clock trusts the node's own clock.
type Clock struct {
	config  Config
	sample  atomic.Pointer[sample]
	refresh singleflight.Group
}

// sample holds the bounds at localTime, which has a monotonic reading. wallTime is localTime without that.
type sample struct {
	localTime, wallTime time.Time
	earliest, latest    time.Time
	isMember            bool
}

// New returns a clock without bounds. Run and ReadBounds read them.
func New(config Config) *Clock { return &Clock{config: config} }

// computeBounds returns local itself for a bound within Tolerance of it.
func (s *sample) computeBounds(local time.Time) (earliest, latest time.Time) {
	advance := func(bound time.Time) time.Time {
		if bound = bound.Add(local.Sub(s.localTime)); bound.Sub(local).Abs() > Tolerance {
			return bound
		}
		return local
	}
	return advance(s.earliest), advance(s.latest)
}

// hasStepped reports whether the node's clock has left the monotonic one. Either is then wrong: the latter stops in a suspended machine.
func (s *sample) hasStepped(local time.Time) bool {
	return local.Sub(s.wallTime.Add(local.Sub(s.localTime))).Abs() > Tolerance
}

// Now returns the time within the last known bounds that is closest to the node's own clock. It does no I/O.
// A corrected time has no monotonic reading.
func (c *Clock) Now() time.Time {
	local := time.Now()
	if c == nil || c.sample.Load() == nil {
		return local
	}
	switch earliest, latest := c.sample.Load().computeBounds(local); {
	case local.Before(earliest):
		return earliest
	case local.After(latest):
		return latest
	}
	return local
}

// GetBounds returns the bounds of the true time, for what cannot be undone. A period starts at latest, and has ended once earliest is past its end.
// They are unknown after a start and after a step of the node's clock, until a majority has answered. It does no I/O.
func (c *Clock) GetBounds() (earliest, latest time.Time, isKnown bool) {
	local := time.Now()
	if c == nil {
		return local, local, true
	}
	current := c.sample.Load()
	if current == nil || current.hasStepped(local) {
		return time.Time{}, time.Time{}, false
	}
	earliest, latest = current.computeBounds(local)
	return earliest, latest, true
}

// ReadBounds is GetBounds, but asks the metadata group's nodes if the bounds are unknown or differ.
func (c *Clock) ReadBounds(ctx context.Context) (earliest, latest time.Time, err error) {
	earliest, latest, isKnown := c.GetBounds()
	if isKnown && earliest.Equal(latest) {
		return earliest, latest, nil
	}
	if err = c.refreshSample(context.WithoutCancel(ctx)); err == nil {
		earliest, latest = c.sample.Load().computeBounds(time.Now())
	}
	return earliest, latest, err
}

// GetSkew returns how far the node's clock is ahead of the cluster's time, or 0 if they agree. While the bounds differ, no majority
// shows which clock is wrong, so each node of the metadata group reports its distance from the other bound.
func (c *Clock) GetSkew() time.Duration {
	current, local := c.sample.Load(), time.Now()
	if current == nil {
		return 0
	}
	earliest, latest := current.computeBounds(local)
	ahead, behind := local.Sub(earliest), latest.Sub(local)
	switch {
	case ahead >= 0 && behind >= 0 && !current.isMember:
		return 0
	case ahead >= behind:
		return ahead
	}
	return local.Sub(latest)
}

// Run keeps the bounds current until ctx ends. It reads them every retryInterval while they are unknown, or differ from the node's clock.
func (c *Clock) Run(ctx context.Context, retryInterval time.Duration) {
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	interval := max(refreshInterval, retriesPerRefresh*retryInterval)
	maxAge := interval - rand.N(interval) // Nodes that start together must not refresh together.
	for {
		if c.needsRefresh(maxAge) {
			if c.sample.Load() != nil {
				maxAge = interval
			}
			_ = c.refreshSample(ctx) // The previous bounds stay, and the status shows the unreachable nodes.
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (c *Clock) needsRefresh(maxAge time.Duration) bool {
	current, local := c.sample.Load(), time.Now()
	if current == nil || current.hasStepped(local) || local.Sub(current.localTime) >= maxAge {
		return true
	}
	earliest, latest := current.computeBounds(local)
	return !earliest.Equal(local) || !latest.Equal(local)
}

// refreshSample shares one reading among concurrent callers.
func (c *Clock) refreshSample(ctx context.Context) error {
	_, err, _ := c.refresh.Do("", func() (any, error) {
		nodes := c.config.ListNodes()
		clocks, majority := c.config.Read.ReadAll(ctx, nodes), len(nodes)/2+1
		if len(clocks) < majority {
			return nil, fmt.Errorf("the cluster's time needs %d of the metadata group's %d clocks, but %d have answered", majority, len(nodes), len(clocks))
		}
		local := time.Now()
		next := &sample{local, local.Round(0), clocks[len(clocks)-majority], clocks[majority-1], slices.Contains(nodes, c.config.GetNodeID())}
		// The previous bounds stay if they lie within the new ones. So the error of a reading does not move
		// a corrected time backward, and the loss of a correct clock does not let a wrong one count again.
		// Latency only makes a reading early, so a later lower bound is more exact, and replaces the previous one.
		if previous := c.sample.Load(); previous != nil {
			elapsed := local.Sub(previous.localTime)
			earliest, latest := previous.earliest.Add(elapsed), previous.latest.Add(elapsed)
			if max(next.earliest.Sub(earliest), latest.Sub(next.latest)) <= maxReadingError {
				next.earliest = slices.MaxFunc([]time.Time{earliest, next.earliest}, time.Time.Compare)
				next.latest = slices.MaxFunc([]time.Time{latest, next.earliest}, time.Time.Compare)
			}
		}
		c.sample.Store(next)
		return nil, nil
	})
	return err
}
