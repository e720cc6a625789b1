package store

import (
	"slices"
	"sync"
	"unique"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// A selection uses the cache if it has 1/minCachedFields of its source's fields. One of fewer than
	// minCachedFields fields does so only while its source has no row in the active memtable.
	minCachedFields = 4
	// maxLatestCacheBytes bounds the cache of one store. It is emptied when it is full.
	maxLatestCacheBytes = 2 << 20
	latestEntryBytes    = 200
	latestFieldBytes    = 17
	// Past these limits an entry is rebuilt by a search from the newest row back, which can stop early and drops old text.
	maxOverwrittenRows      = 256
	maxOverwrittenTextBytes = 4 << 10
)

// latestCache remembers the latest reading of every field of recently queried sources. Without it, one slow or
// silent field makes each query decode all rows of its source back to that field's last reading.
//
// Writes never touch it. An entry records its log position, and the next query searches only what is newer.
// That is valid as long as the log only adds readings, so a deletion or an install gives the store a new cache.
type latestCache struct {
	generation uint64 // Unique within the node. Windows are filed under it, so they expire with this cache.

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
	names      unique.Handle[catalog.NameList] // Sources of one model share it.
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

// copyCachedLatest updates the source's entry and copies the selected readings to r.latestRow. It reports
// false if the entry is newer than the snapshot, or if one of the readings is after times.
func (r *Reader) copyCachedLatest(selection catalog.Selection, times row.TimeRange, fieldCount int) (bool, error) {
	position, entry := r.snapshot.locateSource(selection.Source), r.snapshot.latestCache.findEntry(selection.Source)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.position.isAfter(position) || len(entry.timestamps) > 0 && entry.floor > r.snapshot.floors.Readings {
		return false, nil
	}
	previousBytes := entry.estimateBytes()
	if fieldCount > len(entry.timestamps) || entry.position != position && !r.overwriteLatest(entry, position) {
		if err := r.searchIntoEntry(entry, selection.Source, max(fieldCount, len(entry.timestamps))); err != nil {
			return false, err
		}
	}
	if entry.position = position; entry.estimateBytes() != previousBytes {
		r.snapshot.latestCache.addBytes(entry.estimateBytes() - previousBytes)
	}

	latest := &r.latestRow
	if count := len(entry.timestamps); len(selection.Fields) == count && entry.isComplete(times) {
		latest.Fields, latest.Names = append(latest.Fields, selection.Fields...), entry.names.Value()
		latest.Timestamps = append(latest.Timestamps, entry.timestamps...)
		latest.Values.AppendRange(&entry.values, 0, count)
		return true, nil
	}
	for _, field := range selection.Fields {
		switch timestamp := entry.timestamps[field]; {
		case entry.values.Kinds[field] == kindAbsent || timestamp < times.Min:
		case timestamp > times.Max:
			return false, nil
		default:
			latest.addReading(field, timestamp, entry.values.Value(int(field)))
		}
	}
	return true, nil
}

// isComplete reports whether every field has a reading within times.
func (e *latestEntry) isComplete(times row.TimeRange) bool {
	kinds := e.values.Kinds[:len(e.timestamps)]
	for field, timestamp := range e.timestamps {
		if kinds[field] == kindAbsent || !times.Contains(timestamp) {
			return false
		}
	}
	return true
}

// overwriteLatest applies the source's rows through position to the entry, in place. It reports false unless they
// are few and all in the active memtable; it may then have applied a part of the newest. No tombstone follows them.
func (r *Reader) overwriteLatest(entry *latestEntry, position searchPosition) bool {
	if entry.position.first != position.first || len(entry.values.Text) > maxOverwrittenTextBytes {
		return false
	}
	view := r.snapshot.findActiveView()
	newest := view.table.links.at(position.rowCount)
	if encoded := view.readRow(newest); encoded.Timestamp() == newest.maxTimestamp && entry.overwriteFields(encoded, true) {
		return true // The row supersedes all others.
	}
	if r.newRows = view.appendRowNumbers(r.newRows[:0], position.rowCount, entry.position.rowCount); len(r.newRows) > maxOverwrittenRows {
		return false
	}
	for _, number := range slices.Backward(r.newRows) {
		entry.overwriteFields(view.readRow(view.table.links.at(number)), false)
	}
	return true
}

// overwriteFields applies a row, and reports whether it has as many values as the entry has fields.
// With stopsAtGap it returns false at the first value that is not of the next field.
func (e *latestEntry) overwriteFields(encoded row.Row, stopsAtGap bool) (isComplete bool) {
	timestamp, timestamps, count := encoded.Timestamp(), e.timestamps, 0
	kinds, bits := e.values.Kinds[:len(timestamps)], e.values.Bits[:len(timestamps)]
	for values := encoded.Values(); values.Next(); count++ {
		field := int(values.Field)
		if stopsAtGap && field != count {
			return false
		}
		if field >= len(timestamps) || timestamp < timestamps[field] && kinds[field] != kindAbsent {
			continue
		}
		timestamps[field], kinds[field], bits[field] = timestamp, values.Value.Kind, values.Value.Bits
		if values.Value.Kind == row.KindString {
			bits[field] = e.values.AppendText(values.Value.Text)
		}
	}
	return count == len(timestamps)
}

// searchIntoEntry lays the layers after the entry's position over it, from the retention floor on.
func (r *Reader) searchIntoEntry(entry *latestEntry, source row.SourceID, fieldCount int) error {
	search, fields := &r.latest, catalog.ListFields(fieldCount)
	r.beginSource(catalog.Selection{Source: source, Fields: fields})
	search.begin(fields, row.TimeRange{Min: r.snapshot.floors.Readings, Max: row.AllTime.Max})
	defer search.begin(nil, search.times)
	entry.loadCandidates(search)
	if err := r.searchLayers(entry.position); err != nil {
		return err
	}
	if fieldCount > len(entry.timestamps) {
		entry.names = unique.Make(r.snapshot.Catalog().ListNames(source, fields))
	}
	entry.storeCandidates(search)
	entry.floor = r.snapshot.floors.Readings
	return nil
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
