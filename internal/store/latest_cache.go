package store

import (
	"slices"
	"sync"
	"unique"

	"github.com/juniper-grid/sensorlog/internal/cache"
	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// A selection uses the cache if it has 1/minCachedFields of its source's fields. One of fewer than
	// minCachedFields fields does so only while its source has no row in the active memtable.
	minCachedFields  = 4
	latestEntryBytes = 200
	latestFieldBytes = 21
	// Past these limits an entry is rebuilt by a search from the newest row back, which can stop early and drops old text.
	maxOverwrittenRows      = 4096
	maxOverwrittenTextBytes = 4 << 10
	// maxIdleFlushes is the number of flushes that keep an entry current after its last query.
	maxIdleFlushes = 2
)

// latestEntry remembers the latest reading of every field of a recently queried source. Without it, one slow or
// silent field makes each query decode all rows of its source back to that field's last reading.
type latestEntry struct {
	mutex sync.Mutex
	// The entry reflects all rows through position and none after limit. They differ only after an incomplete update.
	position, limit searchPosition
	floor           int64   // A retention entry raises it without changing position.
	timestamps      []int64 // By field, like values. The least timestamp where the kind is kindAbsent.
	values          codec.Column
	sortedFields    []row.FieldIndex // By name.
	names           unique.Handle[catalog.NameList]
	wasDense        bool // The last applied row had every field.
	idleFlushCount  uint8
}

func (e *latestEntry) estimateBytes() int64 {
	return int64(latestEntryBytes + latestFieldBytes*len(e.timestamps) + cap(e.values.Text))
}

// copyCachedLatest updates the source's entry and copies the selected readings to r.latestRow. It reports
// false if the entry is newer than the snapshot. A reading after times becomes a placeholder; see searchNewerFields.
func (r *Reader) copyCachedLatest(selection catalog.Selection, times row.TimeRange, fieldCount int) (bool, error) {
	entries, position := r.snapshot.cache.latest, r.snapshot.locateSource(selection.Source)
	entry := entries.GetOrCreate(selection.Source, latestEntryBytes, func() *latestEntry { return new(latestEntry) })
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.limit.isAfter(position) || len(entry.timestamps) > 0 && entry.floor > r.snapshot.floors.Readings {
		return false, nil
	}
	previousBytes := entry.estimateBytes()
	entry.limit = position
	if fieldCount > len(entry.timestamps) || entry.position != position && !r.overwriteLatest(entry, selection.Source) {
		if err := r.searchIntoEntry(entry, selection.Source, max(fieldCount, len(entry.timestamps))); err != nil {
			return false, err
		}
	}
	entry.position = position
	entry.idleFlushCount = 0
	if sizeBytes := entry.estimateBytes(); sizeBytes != previousBytes {
		cache.Resize(entries, selection.Source, entry, sizeBytes)
	}

	latest := &r.latestRow
	if len(selection.Fields) == len(entry.timestamps) && entry.copyCompleteRow(latest, times) {
		return true, nil
	}
	for _, field := range entry.sortedFields {
		if len(selection.Fields) < len(entry.sortedFields) {
			if _, isSelected := slices.BinarySearch(selection.Fields, field); !isSelected {
				continue
			}
		}
		switch timestamp := entry.timestamps[field]; {
		case entry.values.Kinds[field] == kindAbsent || timestamp < times.Min:
		case timestamp > times.Max:
			latest.addReading(field, timestamp, row.Value{Kind: kindAbsent})
			r.latest.newerFields = append(r.latest.newerFields, field)
		default:
			latest.addReading(field, timestamp, entry.values.Value(int(field)))
		}
	}
	return true, nil
}

// copyCompleteRow fills the empty dst, unless a field lacks a reading within times.
func (e *latestEntry) copyCompleteRow(dst *LatestRow, times row.TimeRange) bool {
	count := len(e.sortedFields)
	timestamps := slices.Grow(dst.Timestamps, count)[:count]
	kinds, bits := slices.Grow(dst.Values.Kinds, count)[:count], slices.Grow(dst.Values.Bits, count)[:count]
	for index, field := range e.sortedFields {
		timestamp := e.timestamps[field]
		kind := e.values.Kinds[field]
		if kind == kindAbsent || !times.Contains(timestamp) {
			return false
		}
		timestamps[index], kinds[index], bits[index] = timestamp, kind, e.values.Bits[field]
	}
	dst.Fields, dst.Names, dst.Timestamps = append(dst.Fields, e.sortedFields...), e.names.Value(), timestamps
	dst.Values.Kinds, dst.Values.Bits, dst.Values.Text = kinds, bits, append(dst.Values.Text, e.values.Text...)
	return true
}

// overwriteLatest applies the source's rows after the entry's position, in place. It reports false unless they are
// few and all in memtables; it may then have applied some of them. No tombstone follows them.
func (r *Reader) overwriteLatest(entry *latestEntry, source row.SourceID) bool {
	views := r.snapshot.listMemtablesFrom(entry.position)
	last := entry.position.rowCount
	for i := range views {
		if !r.overwriteFromMemtable(entry, &views[i], views[i].findNewestRow(source), last) {
			return false
		}
		last = 0
	}
	return views != nil
}

func (r *Reader) overwriteFromMemtable(entry *latestEntry, view *memtableView, newest, last uint32) (ok bool) {
	if newest <= last {
		return true
	}
	if link := view.table.links.at(newest); entry.wasDense && len(entry.values.Text) <= maxOverwrittenTextBytes {
		if encoded := view.readRow(link); encoded.Timestamp() == link.maxTimestamp {
			entry.overwriteFields(encoded)
			if entry.wasDense {
				return true // The row supersedes the memtable's others.
			}
		}
	}
	r.newRows, ok = view.listNewRows(r.newRows, newest, last, maxOverwrittenRows)
	for _, added := range r.newRows {
		if len(entry.values.Text) > maxOverwrittenTextBytes {
			return false
		}
		entry.overwriteFields(view.readRow(view.table.links.at(added.number)))
	}
	return ok
}

func (e *latestEntry) overwriteFields(encoded row.Row) {
	var isFinished bool
	isFinished, e.wasDense = encoded.ScatterNumbers(e.timestamps, e.values.Kinds, e.values.Bits)
	if isFinished {
		return
	}
	timestamp := encoded.Timestamp()
	count := 0
	isOrdered := true
	for values := encoded.Values(); values.Next(); count++ {
		field := int(values.Field)
		isOrdered = isOrdered && field == count
		if field >= len(e.timestamps) || timestamp < e.timestamps[field] {
			continue
		}
		e.timestamps[field], e.values.Kinds[field], e.values.Bits[field] = timestamp, values.Value.Kind, values.Value.Bits
		if values.Value.Kind == row.KindString {
			e.values.Bits[field] = e.values.AppendText(values.Value.Text)
		}
	}
	e.wasDense = isOrdered && count == len(e.timestamps)
}

// advanceLatestEntries updates the recently used entries whose position is in the memtable that starts at index first.
func (r *Reader) advanceLatestEntries(first uint64) {
	entries := r.snapshot.cache.latest
	for source, entry := range entries.All() {
		if !entry.mutex.TryLock() { // A query is updating it, and may be waiting for the disk.
			continue
		}
		position := r.snapshot.locateSource(source)
		if entry.position.first == first && entry.idleFlushCount < maxIdleFlushes && !entry.limit.isAfter(position) &&
			r.snapshot.Catalog().FieldCount(source) == len(entry.timestamps) {
			entry.limit = position
			entry.idleFlushCount++
			if r.overwriteLatest(entry, source) {
				entry.position = position
			}
			cache.Resize(entries, source, entry, entry.estimateBytes())
		}
		entry.mutex.Unlock()
	}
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
		entry.sortedFields = slices.Clone(r.sortByName(catalog.Selection{Source: source, Fields: fields}))
		entry.names = unique.Make(r.snapshot.Catalog().ListNames(source, entry.sortedFields))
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
		candidate.isCached = true
		candidate.found = timestamp != row.AllTime.Min
		candidate.timestamp = timestamp - 1
		candidate.value.Kind, candidate.value.Bits = kind, e.values.Bits[field]
		if kind == row.KindString {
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
			candidate.found = true
			candidate.timestamp++
		}
		kind := candidate.value.Kind
		if !candidate.found {
			kind = kindAbsent
			candidate.timestamp = row.AllTime.Min
		}
		e.timestamps = append(e.timestamps, candidate.timestamp)
		if kind == row.KindString {
			e.values.Append(candidate.value)
		} else {
			e.values.Kinds, e.values.Bits = append(e.values.Kinds, kind), append(e.values.Bits, candidate.value.Bits)
		}
	}
}
