package latest

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// maxListedLatestRows bounds the rows of one memtable that update a cached entry. Past it, a search from the newest row back is cheaper.
const maxListedLatestRows = 4096

// listRows returns the source's rows after a position, in log order. It reports false unless they are few and all
// in memtables. With skipsOlder, it may omit a row that a later one equals or exceeds in timestamp. The result is valid
// until the next call. It needs no tombstones, because the store discards the cache at a deletion.
func (r *Reader) listRows(source row.SourceID, after memtable.Position, skipsOlder bool) ([]row.Row, bool) {
	views := r.state.ListMemtablesFrom(after)
	r.search.dropRows()
	last := after.RowCount
	for index := range views {
		isListed := r.listMemtableRows(&views[index], views[index].FindNewestRow(source), last, skipsOlder)
		if !isListed {
			return nil, false
		}
		last = 0
	}
	return r.search.rows, views != nil
}

// listMemtableRows appends the chain of rows after the one numbered last, through newest, to r.search.rows.
func (r *Reader) listMemtableRows(view *memtable.View, newest, last uint32, skipsOlder bool) (isListed bool) {
	if newest <= last {
		return true
	}
	if link := view.Link(newest); skipsOlder && view.ReadRow(link).Timestamp() == link.MaxTimestamp {
		r.search.rows = append(r.search.rows, view.ReadRow(link))
		return true
	}
	rows := r.search.rows
	first := len(rows)
	for number := newest; number > last; {
		if len(rows)-first == maxListedLatestRows {
			r.search.rows = rows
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
	r.search.rows = rows
	return true
}

// updateReadings lays the source's readings after a position over those of the selected fields in readings,
// which must have an element for each. The other fields become absent.
func (r *Reader) updateReadings(selection catalog.Selection, after memtable.Position, readings *Readings) error {
	search := &r.search
	r.layers.BeginSource(selection)
	search.begin(selection.Fields, row.TimeRange{Min: r.readingsFloor, Max: row.AllTime.Max})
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
func (l *latestSearch) loadCandidates(readings *Readings) {
	for index, field := range l.fields {
		timestamp := readings.Timestamps[field]
		kind := readings.Values.Kinds[field]
		if kind == KindAbsent || timestamp < l.times.Min {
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

func (l *latestSearch) storeCandidates(readings *Readings) {
	values := &readings.Values
	values.Text = values.Text[:0]
	for field := range readings.Timestamps {
		readings.Timestamps[field] = row.AllTime.Min
		values.Kinds[field] = KindAbsent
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
