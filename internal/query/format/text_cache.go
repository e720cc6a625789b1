package format

import (
	"container/list"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
)

const (
	// minCachedReadings is the size from which a run repays the system calls of a piece of its own.
	minCachedReadings = 1024
	// textCacheDivisor is the ratio of the capacity of the node's other caches to that of a TextCache.
	textCacheDivisor = 4
	// textHeadroomBytes is the memory that eviction keeps free for the texts that are being printed.
	textHeadroomBytes = 4 * zerocopy.PageBytes
	// textIdleTime is how long an unused text is kept, at least. It is dropped within twice that time.
	textIdleTime = 10 * time.Second
)

var errNoTextMemory = errors.New("the text cache has no memory")

// TextCache keeps the JSON text of runs of latest readings, in buffers that a socket sends without a copy. Panels ask for a farm
// more often than its gateway writes. Every query still reads the store, and gets a text only if that has exactly its readings.
// A TextCache is safe for concurrent use.
type TextCache struct {
	budget                    *memory.Budget
	pool                      zerocopy.Pool
	printedBytes, reusedBytes prometheus.Counter
	isExpiryScheduled         atomic.Bool

	mutex    sync.Mutex
	elements map[textKey]*list.Element
	entries  list.List // Of *cachedText, the least recently used one first.
}

// textKey identifies the series of a run, so that the text of new readings replaces that of the old ones.
type textKey struct {
	run       uint64
	precision int64
}

type cachedText struct {
	key         textKey
	fingerprint pages.RunFingerprint
	text        *zerocopy.Buffer
	lastUse     time.Time
}

// NewTextCache returns an empty cache whose capacity follows that of the caches of budget.
func NewTextCache(budget *memory.Budget, registerer prometheus.Registerer) *TextCache {
	factory := promauto.With(registerer)
	sentBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sensorlog_query_text_cache_bytes_total", Help: "JSON text of latest readings that was printed into the text cache, or reused from it.",
	}, []string{"origin"})
	c := &TextCache{
		budget: budget, elements: map[textKey]*list.Element{},
		printedBytes: sentBytes.WithLabelValues("printed"), reusedBytes: sentBytes.WithLabelValues("reused"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sensorlog_query_text_cache_memory_bytes", Help: "Memory of the text cache, which is outside the Go heap."},
		func() float64 { return float64(c.pool.SizeBytes()) })
	return c
}

// acquireText returns the concatenation of what appendSource prints for the sources of run, which the caller must release.
// It returns nil if the run is too short, or if there is no memory.
func (c *TextCache) acquireText(run *pages.LatestRun, precision int64, appendSource func([]byte, *pages.LatestReadings) []byte) *zerocopy.Buffer {
	limitBytes := c.budget.CacheCapacityBytes() / textCacheDivisor
	if run.CountReadings() < minCachedReadings || limitBytes < 2*textHeadroomBytes {
		return nil
	}
	key := textKey{run.ComputeKey(), precision}
	fingerprint := run.ComputeFingerprint()
	if text := c.findText(key, fingerprint); text != nil {
		c.reusedBytes.Add(float64(text.SizeBytes))
		return text
	}
	c.evictWhile(func(*cachedText) bool { return c.pool.UsedBytes() > limitBytes-textHeadroomBytes })
	defer c.scheduleExpiry()
	builder := c.pool.NewBuilder(limitBytes)
	if cap(builder.AvailableBuffer()) == 0 {
		builder.Finish().Release()
		return nil
	}
	_ = run.VisitSources(func(readings *pages.LatestReadings) error { // Finish reports the failure.
		if !builder.Append(appendSource(builder.AvailableBuffer(), readings)) {
			return errNoTextMemory
		}
		return nil
	})
	text := builder.Finish()
	if text != nil {
		c.printedBytes.Add(float64(text.SizeBytes))
		c.insertEntry(&cachedText{key: key, fingerprint: fingerprint.Clone(), text: text})
	}
	return text
}

// findText returns a new reference to the text with the given key and fingerprint, or nil. It drops an outdated one.
func (c *TextCache) findText(key textKey, fingerprint *pages.RunFingerprint) *zerocopy.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	entry := element.Value.(*cachedText)
	if !entry.fingerprint.Equal(fingerprint) {
		c.removeEntry(element)
		return nil
	}
	entry.lastUse = time.Now()
	c.entries.MoveToBack(element)
	entry.text.Retain()
	return entry.text
}

func (c *TextCache) insertEntry(entry *cachedText) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[entry.key] == nil { // Otherwise a concurrent query has printed the run too.
		entry.text.Retain()
		entry.lastUse = time.Now()
		c.elements[entry.key] = c.entries.PushBack(entry)
	}
}

// removeEntry requires the mutex.
func (c *TextCache) removeEntry(element *list.Element) {
	entry := c.entries.Remove(element).(*cachedText)
	delete(c.elements, entry.key)
	entry.text.Release()
}

// evictWhile removes the least recently used entry while that satisfies mustEvict.
func (c *TextCache) evictWhile(mustEvict func(*cachedText) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for oldest := c.entries.Front(); oldest != nil && mustEvict(oldest.Value.(*cachedText)); oldest = c.entries.Front() {
		c.removeEntry(oldest)
	}
}

// scheduleExpiry must follow each growth of the pool.
func (c *TextCache) scheduleExpiry() {
	if c.isExpiryScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(textIdleTime, func() {
			c.isExpiryScheduled.Store(false)
			c.expireTexts(time.Now().Add(-textIdleTime))
			if c.pool.SizeBytes() > 0 {
				c.scheduleExpiry()
			}
		})
	}
}

// expireTexts drops the texts that were last used before cutoff, and frees their memory.
func (c *TextCache) expireTexts(cutoff time.Time) {
	c.evictWhile(func(entry *cachedText) bool { return entry.lastUse.Before(cutoff) })
	c.pool.Trim()
}
