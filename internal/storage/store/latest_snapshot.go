package store

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// maxListedLatestRows bounds the rows of one memtable that update a cached entry. Past it, a search from the newest row back is cheaper.
const maxListedLatestRows = 4096

// latestSnapshot implements latest.Snapshot.
type latestSnapshot struct{ *Reader }

func (r latestSnapshot) Catalog() *catalog.Catalog { return r.snapshot.Catalog() }

func (r latestSnapshot) ReadingsFloor() int64 { return r.snapshot.floors.Readings }

func (r latestSnapshot) LocateSource(source row.SourceID) searchPosition {
	return r.snapshot.locateSource(source)
}

// ListRows needs no tombstones, since a deletion starts a new cacheGeneration.
func (r latestSnapshot) ListRows(source row.SourceID, after searchPosition, skipsOlder bool) ([]row.Row, bool) {
	views := r.snapshot.listMemtablesFrom(after)
	r.latest.dropRows()
	last := after.rowCount
	for index := range views {
		isListed := r.listMemtableRows(&views[index], views[index].FindNewestRow(source), last, skipsOlder)
		if !isListed {
			return nil, false
		}
		last = 0
	}
	return r.latest.rows, views != nil
}

// listMemtableRows appends the chain of rows after the one numbered last, through newest, to r.latest.rows.
func (r latestSnapshot) listMemtableRows(view *memtable.View, newest, last uint32, skipsOlder bool) (isListed bool) {
	if newest <= last {
		return true
	}
	if link := view.Link(newest); skipsOlder && view.ReadRow(link).Timestamp() == link.MaxTimestamp {
		r.latest.rows = append(r.latest.rows, view.ReadRow(link))
		return true
	}
	rows := r.latest.rows
	first := len(rows)
	for number := newest; number > last; {
		if len(rows)-first == maxListedLatestRows {
			r.latest.rows = rows
			return false
		}
		link := view.Link(number)
		rest := view.LocateRow(link, math.MaxInt)
		prefetch.Slice(rest[:min(len(rest), memtable.PrefetchedRowBytes)])
		rows = append(rows, rest)
		number = link.Previous
	}
	// Each row misses the processor's cache, and in a loop of their own the misses overlap.
	for index := first; index < len(rows); index++ {
		rows[index], _ = row.NextRow(rows[index])
	}
	slices.Reverse(rows[first:])
	r.latest.rows = rows
	return true
}

func (r latestSnapshot) SearchLayers(selection catalog.Selection, after searchPosition, readings *latest.Readings) error {
	search := &r.latest
	r.layers.BeginSource(selection)
	search.begin(selection.Fields, row.TimeRange{Min: r.snapshot.floors.Readings, Max: row.AllTime.Max})
	defer search.begin(nil, search.times)
	search.loadCandidates(readings)
	if err := r.searchLayers(after); err != nil {
		return err
	}
	search.storeCandidates(readings)
	return nil
}

// loadCandidates starts the search from cached readings. A newer layer wins at an equal timestamp,
// so each candidate has a timestamp one nanosecond earlier until storeCandidates.
func (l *latestSearch) loadCandidates(readings *latest.Readings) {
	for index, field := range l.fields {
		timestamp := readings.Timestamps[field]
		kind := readings.Values.Kinds[field]
		if kind == latest.KindAbsent || timestamp < l.times.Min {
			continue
		}
		candidate := &l.candidates[index]
		candidate.isCached = true
		candidate.found = timestamp != row.AllTime.Min
		candidate.timestamp = timestamp - 1
		candidate.value.Kind = kind
		candidate.value.Bits = readings.Values.Bits[field]
		if kind == row.KindString {
			candidate.value = l.copyText(readings.Values.Value(int(field)))
		}
	}
}

func (l *latestSearch) storeCandidates(readings *latest.Readings) {
	values := &readings.Values
	values.Text = values.Text[:0]
	for field := range readings.Timestamps {
		readings.Timestamps[field] = row.AllTime.Min
		values.Kinds[field] = latest.KindAbsent
	}
	for index, field := range l.fields {
		candidate := &l.candidates[index]
		if candidate.isCached {
			candidate.found = true
			candidate.timestamp++
		}
		if !candidate.found {
			continue
		}
		readings.Timestamps[field] = candidate.timestamp
		values.Kinds[field] = candidate.value.Kind
		values.Bits[field] = candidate.value.Bits
		if candidate.value.Kind == row.KindString {
			values.Bits[field] = values.AppendText(candidate.value.Text)
		}
	}
}

// dropRows keeps the pooled memory from holding a memtable's commands.
func (l *latestSearch) dropRows() {
	clear(l.rows)
	l.rows = l.rows[:0]
}
