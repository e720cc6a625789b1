package store

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	defaultMaxWindowSpan  = int64(time.Hour)
	defaultTailWindowSpan = int64(5 * time.Minute)
	windowOverheadBytes   = 512
	windowReadingBytes    = 17
	// windowSweepInterval is the least time for which an unused window stays.
	windowSweepInterval = time.Minute
)

// windowCache holds a node's windows: the decoded, deduplicated readings of series that are aggregated over a
// recent range. A dashboard repeats such a query with a sliding range, and then decodes only the new rows.
//
// When it is full it admits nothing, because evicting for a cyclic scan that does not fit would leave no hits.
type windowCache struct {
	capacityBytes int64
	// maxSpan is the longest range that a window holds. tailSpan is what it holds of a range that it serves with window.older.
	maxSpan, tailSpan int64
	now               func() time.Time
	sizeBytes         atomic.Int64
	nextSweep         atomic.Int64 // Unix nanoseconds.

	mutex  sync.Mutex
	shards map[uint64]*shardWindows // By cacheGeneration.id.
}

type shardWindows struct {
	mutex   sync.Mutex
	windows map[segment.SeriesID]*window // Nil once the sweep has removed the shard.
}

func (c *windowCache) findShard(generation uint64) *shardWindows {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard := c.shards[generation]
	if shard == nil {
		if c.shards == nil {
			c.shards = map[uint64]*shardWindows{}
		}
		shard = &shardWindows{windows: map[segment.SeriesID]*window{}}
		c.shards[generation] = shard
	}
	return shard
}

// findWindow returns the window of series. If there is none, it adds one if mayAdd is set and there is room.
func (c *windowCache) findWindow(shard *shardWindows, series segment.SeriesID, mayAdd bool) *window {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	found := shard.windows[series]
	if found == nil {
		if !mayAdd || shard.windows == nil || c.sizeBytes.Load() >= c.capacityBytes*7/8 { // The rest lets windows grow.
			return nil
		}
		found = &window{times: segment.NoTime}
		shard.windows[series] = found
	}
	return found
}

func (s *shardWindows) copyWindows() map[segment.SeriesID]*window {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.windows)
}

// sweepIfDue evicts the windows that were not used since the previous sweep, and the rejected ones, which may fit now.
func (c *windowCache) sweepIfDue() {
	now, due := c.now().UnixNano(), c.nextSweep.Load()
	if now < due || !c.nextSweep.CompareAndSwap(due, now+int64(windowSweepInterval)) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for generation, shard := range c.shards {
		shard.mutex.Lock()
		for series, candidate := range shard.windows {
			if !candidate.mutex.TryLock() {
				continue
			}
			if candidate.isEvicted = !candidate.isUsed || candidate.times == segment.NoTime; candidate.isEvicted {
				c.sizeBytes.Add(-candidate.chargedBytes)
				delete(shard.windows, series)
			}
			candidate.isUsed = false
			candidate.mutex.Unlock()
		}
		if len(shard.windows) == 0 {
			shard.windows = nil
			delete(c.shards, generation)
		}
		shard.mutex.Unlock()
	}
}

// chargeWindow accounts for the window's memory. It empties a window that has grown past the cache's capacity.
func (c *windowCache) chargeWindow(w *window) {
	growth := windowOverheadBytes + windowReadingBytes*int64(cap(w.timestamps)) - w.chargedBytes
	if growth == 0 {
		return
	}
	w.chargedBytes += growth
	if c.sizeBytes.Add(growth) > c.capacityBytes && growth > 0 {
		w.reject(w.span)
		c.chargeWindow(w)
	}
}
