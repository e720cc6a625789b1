package store

import (
	"sync"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// A selection uses the cache if it has at least minCachedFields fields, and that fraction of its source's fields.
	minCachedFields = 4
	// maxLatestCacheBytes bounds the cache of one store. It is emptied when it is full.
	maxLatestCacheBytes = 2 << 20
	latestEntryBytes    = 200
	latestFieldBytes    = 17
)

// latestCache remembers the latest reading of every field of recently queried sources. Without it, one slow or
// silent field makes each query decode all rows of its source back to that field's last reading.
//
// Writes never touch it. An entry records its log position, and the next query searches only what is newer.
// That is valid as long as the log only adds readings, so a deletion or an install gives the store a new cache.
type latestCache struct {
	mutex     sync.Mutex
	entries   map[row.SourceID]*latestEntry
	sizeBytes int
}

type latestEntry struct {
	mutex      sync.Mutex
	position   searchPosition
	floor      int64   // A retention entry raises it without changing position.
	timestamps []int64 // By field, like values.
	values     codec.Column
}

// searchPosition is the log position after the first rowCount rows of the memtable that starts at
// index first. The zero value is the start of the log.
type searchPosition struct {
	first    uint64
	rowCount uint32
}

func (p searchPosition) isAfter(other searchPosition) bool {
	return p.first > other.first || p.first == other.first && p.rowCount > other.rowCount
}

func (c *latestCache) findEntry(source row.SourceID) *latestEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || c.sizeBytes > maxLatestCacheBytes {
		c.entries, c.sizeBytes = map[row.SourceID]*latestEntry{}, 0
	}
	entry := c.entries[source]
	if entry == nil {
		entry = new(latestEntry)
		c.entries[source], c.sizeBytes = entry, c.sizeBytes+latestEntryBytes
	}
	return entry
}

func (c *latestCache) addBytes(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sizeBytes += count
}

func (e *latestEntry) estimateBytes() int {
	return latestFieldBytes*len(e.timestamps) + cap(e.values.Text)
}

// searchThroughCache sets one candidate per field of the current source, to its latest reading from the
// retention floor on. It reports false, and does nothing, if the cache is newer than the snapshot.
func (r *Reader) searchThroughCache(fieldCount int) (bool, error) {
	cache, active, search := r.snapshot.latestCache, &r.snapshot.memtables[len(r.snapshot.memtables)-1], &r.latest
	position := searchPosition{first: active.table.first, rowCount: active.rowCount}
	entry := cache.findEntry(r.source)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.position.isAfter(position) || len(entry.timestamps) > 0 && entry.floor > r.snapshot.floors.Readings {
		return false, nil
	}
	fieldCount = max(fieldCount, len(entry.timestamps))
	for len(search.allFields) < fieldCount {
		search.allFields = append(search.allFields, row.FieldIndex(len(search.allFields)))
	}
	search.begin(search.allFields[:fieldCount], row.TimeRange{Min: r.snapshot.floors.Readings, Max: row.AllTime.Max})
	entry.loadCandidates(search)
	if err := r.searchLayers(entry.position); err != nil {
		return false, err
	}
	previousBytes := entry.estimateBytes()
	entry.storeCandidates(search)
	entry.floor = r.snapshot.floors.Readings
	if entry.position = position; entry.estimateBytes() != previousBytes {
		cache.addBytes(entry.estimateBytes() - previousBytes)
	}
	return true, nil
}

// loadCandidates starts the search from the cached readings. A newer layer wins at an equal timestamp,
// so each candidate poses as one nanosecond earlier until storeCandidates.
func (e *latestEntry) loadCandidates(search *latestSearch) {
	for field, timestamp := range e.timestamps {
		kind := e.values.Kinds[field]
		if kind == kindAbsent || timestamp < search.times.Min {
			continue
		}
		candidate := &search.candidates[field]
		candidate.isCached, candidate.found, candidate.timestamp = true, timestamp != row.AllTime.Min, timestamp-1
		if candidate.value.Kind, candidate.value.Bits = kind, e.values.Bits[field]; kind == row.KindString {
			candidate.value = search.copyText(e.values.Value(field))
		}
	}
}

func (e *latestEntry) storeCandidates(search *latestSearch) {
	e.timestamps = e.timestamps[:0]
	e.values.Reset()
	for field := range search.candidates {
		candidate := &search.candidates[field]
		if candidate.isCached {
			candidate.found, candidate.timestamp = true, candidate.timestamp+1
		}
		e.timestamps = append(e.timestamps, candidate.timestamp)
		kind := candidate.value.Kind
		if !candidate.found {
			kind = kindAbsent
		}
		if kind == row.KindString {
			e.values.Append(candidate.value)
		} else {
			e.values.Kinds, e.values.Bits = append(e.values.Kinds, kind), append(e.values.Bits, candidate.value.Bits)
		}
	}
}
