package window

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Options configures the windows of a node.
type Options struct {
	// MaxSpan is the longest range that a window holds. TailSpan is what it holds of a longer, growing bucket. Both are in nanoseconds.
	MaxSpan, TailSpan int64
	Memory            *memory.Budget
	Now               func() time.Time
}

// NewOptions returns the default options for windows that are cached within budget.
func NewOptions(budget *memory.Budget, now func() time.Time) Options {
	return Options{MaxSpan: int64(75 * time.Minute), TailSpan: int64(5 * time.Minute), Memory: budget, Now: now}
}

// Cache holds the windows of one shard. It is safe for concurrent use, and valid while the log only adds readings.
type Cache struct {
	options *Options
	entries *cache.Cache[windowKey, *windowEntry]
}

// NewCache returns an empty cache. It retains options.
func NewCache(options *Options) Cache {
	return Cache{options: options, entries: cache.New[windowKey, *windowEntry](options.Memory, 1)}
}

// Inspect returns the log position of each window that holds readings, and the number of windows that exceeded their
// memory limit. Answers are the same with and without windows, so tests need it to tell that one was used.
func (c *Cache) Inspect() (positions []memtable.Position, refusedCount int) {
	for _, entry := range c.entries.All() {
		entry.mutex.Lock()
		if entry.table != nil {
			positions = append(positions, entry.position)
		} else if !entry.refusedAt.IsZero() {
			refusedCount++
		}
		entry.mutex.Unlock()
	}
	return positions, refusedCount
}
