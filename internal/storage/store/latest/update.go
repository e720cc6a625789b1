package latest

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// maxListedLatestRows bounds the rows of one memtable that update a cached entry. Past it, a search from the newest row back is cheaper.
const maxListedLatestRows = 4096

// listRows returns the source's rows after a position, in log order. It reports false unless they are few and all
// in memtables. With skipsOlder, it may omit a row that a listed one exceeds in timestamp, or follows with an equal one. The result is valid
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
	for number, lateCount := newest, 0; skipsOlder && number > last && lateCount < maxQuickRows; lateCount++ {
		link := view.Link(number)
		if encoded := view.ReadRow(link); encoded.Timestamp() == link.MaxTimestamp {
			r.search.rows = append(r.search.rows, encoded)
			return true
		}
		number = link.Previous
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

// loadCandidates starts the search from cached readings. A newer layer wins at an equal timestamp,
// so each candidate has a timestamp one nanosecond earlier until storeCandidates.
func (l *latestSearch) loadCandidates(known *readings) {
	for index, field := range l.fields {
		if int(field) >= len(known.slots)-1 {
			break
		}
		slot := known.slots[field]
		timestamp := known.timestamps[slot]
		kind := known.values.Kinds[slot]
		if kind == KindAbsent || timestamp < l.times.Min {
			continue
		}
		candidate := &l.candidates[index]
		candidate.isCached = true
		candidate.found = timestamp != row.AllTime.Min
		candidate.timestamp = timestamp - 1
		candidate.value.Kind = kind
		candidate.value.Bits = known.values.Bits[slot]
		if kind == row.KindString {
			candidate.value = l.copyText(known.values.Value(int(slot)))
		}
	}
}

// storeCandidates replaces the content of dst, which must track the searched fields.
func (l *latestSearch) storeCandidates(dst *readings) {
	values := &dst.values
	values.Text = values.Text[:0]
	for slot := range dst.timestamps {
		dst.timestamps[slot] = row.AllTime.Min
		values.Kinds[slot] = KindAbsent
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
		slot := dst.slots[field]
		dst.timestamps[slot] = candidate.timestamp
		values.Kinds[slot] = candidate.value.Kind
		values.Bits[slot] = candidate.value.Bits
		if candidate.value.Kind == row.KindString {
			values.Bits[slot] = values.AppendText(candidate.value.Text)
		}
	}
}

// dropRows keeps the pooled memory from holding a memtable's commands.
func (l *latestSearch) dropRows() {
	clear(l.rows)
	l.rows = l.rows[:0]
}
