package store

import (
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store/latest"
)

// A selection uses the cache of latest readings if it has 1/minCachedFields of its source's fields. One of fewer than
// minCachedFields fields does so only while its source has no row in the active memtable.
const minCachedFields = 4

// latestSearch holds the best reading so far of each selected field. Data is searched from the newest log
// position back, so a reading replaces the best one only if its timestamp is greater.
type latestSearch struct {
	rows       []row.Row // See latestSnapshot.ListRows.
	fields     []row.FieldIndex
	candidates []latestCandidate // Parallel to fields.
	times      row.TimeRange
	text       []byte
	deleted    []row.TimeRange
	cursor     cursor
	order      []row.FieldIndex
}

type latestCandidate struct {
	found     bool
	isCached  bool   // See loadCandidates.
	rowNumber uint32 // If it is from the memtable being searched: within one row, the later value wins.
	timestamp int64
	value     row.Value
}

func (l *latestSearch) begin(fields []row.FieldIndex, times row.TimeRange) {
	clear(l.candidates)
	l.fields = fields
	l.times = times
	l.text = l.text[:0]
	l.candidates = slices.Grow(l.candidates[:0], len(fields))[:len(fields)]
}

// copyText returns value with text that lasts until the next search.
func (l *latestSearch) copyText(value row.Value) row.Value {
	if textStart := len(l.text); value.Kind == row.KindString {
		l.text = append(l.text, value.Text...)
		value.Text = l.text[textStart:len(l.text):len(l.text)]
	}
	return value
}

// narrowRange returns the part of the searched range in which a reading would beat the candidate.
func (l *latestSearch) narrowRange(candidate *latestCandidate) row.TimeRange {
	switch {
	case !candidate.found:
		return l.times
	case candidate.timestamp == math.MaxInt64:
		return segment.NoTime
	default:
		return row.TimeRange{Min: candidate.timestamp + 1, Max: l.times.Max}
	}
}

// computeOpenRange returns the range in which a reading would beat some candidate.
func (l *latestSearch) computeOpenRange() row.TimeRange {
	open := segment.NoTime
	for i := range l.candidates {
		open = segment.Union(open, l.narrowRange(&l.candidates[i]))
		if open == l.times {
			break
		}
	}
	return open
}

// Latest visits, for each field of the selection that has one, the reading with the greatest timestamp within times.
// The fields ascend by name. In that order the sources of one model share their names, whichever field arrived first.
func (r *Reader) Latest(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamp int64, value row.Value) error,
) error {
	result, err := r.findLatest(selection, times)
	for i := 0; err == nil && i < len(result.Fields); i++ {
		err = visit(result.Fields[i], result.Timestamps[i], result.Values.Value(i))
	}
	return err
}

// FindLatestRow returns what Latest visits. The result is valid until the reader's next call, and must not be modified.
func (r *Reader) FindLatestRow(selection catalog.Selection, times row.TimeRange) (*latest.Row, error) {
	result, err := r.findLatest(selection, times)
	if err != nil {
		return nil, err
	}
	if result.Names == "" && len(result.Fields) > 0 {
		result.Names = r.snapshot.Catalog().ListNames(selection.Source, result.Fields)
	}
	return result, nil
}

// PrefetchLatest announces that the call of FindLatestRow after the next will be for source.
func (r *Reader) PrefetchLatest(source row.SourceID) {
	if r.snapshot.cache != nil {
		r.snapshot.cache.latest.Prefetch(source)
	}
}

// findLatest may leave the result's Names empty.
func (r *Reader) findLatest(selection catalog.Selection, times row.TimeRange) (*latest.Row, error) {
	result := &r.latestRow
	result.Reset()
	times.Min = max(times.Min, r.snapshot.floors.Readings)
	if count := len(selection.Fields); count > 0 && r.snapshot.cache != nil &&
		(count >= minCachedFields || r.snapshot.locateSource(selection.Source).rowCount == 0) {
		if fieldCount := r.snapshot.Catalog().FieldCount(selection.Source); count*minCachedFields >= fieldCount {
			isServed, err := r.snapshot.cache.latest.CopyRow(result, latestSnapshot{r}, selection, fieldCount, times)
			if err != nil {
				return nil, err
			}
			if isServed {
				return result, r.searchNewerFields(selection.Source, times)
			}
		}
	}
	search := &r.latest
	r.beginSource(selection)
	search.begin(selection.Fields, times)
	defer search.begin(nil, times) // The pooled memory must not keep a memtable's commands alive.
	if err := r.searchLayers(searchPosition{}); err != nil {
		return nil, err
	}
	search.order = latest.AppendNameOrder(search.order[:0], r.snapshot.Catalog(), selection)
	for _, i := range search.order {
		if candidate := &search.candidates[i]; candidate.found {
			result.AddReading(selection.Fields[i], candidate.timestamp, candidate.value)
		}
	}
	return result, nil
}

// searchNewerFields replaces the placeholders in r.latestRow, of the fields whose latest reading is after times. A PromQL
// query that was delayed has some. They are the fast fields, so their search ends within a few rows, unlike that of all.
func (r *Reader) searchNewerFields(source row.SourceID, times row.TimeRange) error {
	result := &r.latestRow
	search := &r.latest
	fields := result.NewerFields
	if len(fields) == 0 {
		return nil
	}
	slices.Sort(fields)
	r.beginSource(catalog.Selection{Source: source, Fields: fields})
	search.begin(fields, times)
	defer search.begin(nil, times)
	if err := r.searchLayers(searchPosition{}); err != nil {
		return err
	}
	values := &result.Values
	count := 0
	for index, field := range result.Fields {
		timestamp := result.Timestamps[index]
		kind := values.Kinds[index]
		bits := values.Bits[index]
		if kind == latest.KindAbsent {
			position, _ := slices.BinarySearch(fields, field)
			candidate := &search.candidates[position]
			if !candidate.found {
				continue
			}
			timestamp = candidate.timestamp
			kind = candidate.value.Kind
			bits = candidate.value.Bits
			if kind == row.KindString {
				bits = values.AppendText(candidate.value.Text)
			}
		}
		result.Fields[count] = field
		result.Timestamps[count] = timestamp
		values.Kinds[count] = kind
		values.Bits[count] = bits
		count++
	}
	result.Fields = result.Fields[:count]
	result.Timestamps = result.Timestamps[:count]
	values.Kinds = values.Kinds[:count]
	values.Bits = values.Bits[:count]
	return nil
}

// searchLayers updates the candidates from the layers that hold anything after the given position.
func (r *Reader) searchLayers(after searchPosition) error {
	search := &r.latest
	open := search.computeOpenRange()
	for i := len(r.snapshot.memtables) - 1; i >= 0; i-- {
		view := &r.snapshot.memtables[i]
		if view.table.first == after.first {
			r.searchMemtable(view, open, after.rowCount)
			return nil
		}
		if view.times.Overlaps(open) {
			open = r.searchMemtable(view, open, 0)
		}
	}
	segments := r.snapshot.version.segments
	for rank := len(segments) - 1; rank >= 0 && segments[rank].Last.Index >= after.first && r.snapshot.version.timeBounds[rank] >= open.Min; rank-- {
		r.fragments = r.fragments[:0]
		source, err := r.addSegmentFragment(rank, open)
		if source != nil && err == nil {
			err = r.searchSegment(source)
			open = search.computeOpenRange()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// searchMemtable updates the candidates from the rows within open after the first skippedRows, and returns the new open range.
func (r *Reader) searchMemtable(view *memtableView, open row.TimeRange, skippedRows uint32) row.TimeRange {
	search := &r.latest
	for i := range search.candidates {
		search.candidates[i].rowNumber = 0
	}
	for number := view.findNewestRow(r.source); number > skippedRows; {
		link := view.table.links.at(number)
		if link.maxTimestamp < open.Min {
			break
		}
		if encoded := view.readRow(link); open.Contains(encoded.Timestamp()) {
			isImproved := r.searchRow(view, number, encoded)
			if isImproved {
				open = search.computeOpenRange()
			}
		}
		number = link.previous
	}
	return open
}

func (r *Reader) searchRow(view *memtableView, number uint32, encoded row.Row) (improved bool) {
	search := &r.latest
	timestamp := encoded.Timestamp()
	for values := encoded.Values(); values.Next(); {
		index := int(values.Field)
		if index >= len(search.fields) || search.fields[index] != values.Field {
			var selected bool
			index, selected = slices.BinarySearch(search.fields, values.Field)
			if !selected {
				continue
			}
		}
		candidate := &search.candidates[index]
		if candidate.found && candidate.timestamp >= timestamp && candidate.rowNumber != number {
			continue
		}
		if len(r.tombstones) > 0 || len(view.tombstones) > 0 {
			search.deleted = r.appendDeleted(search.deleted[:0], values.Field, view.lastIndex)
			if isDeleted(view.tombstones, number, r.source, values.Field, timestamp) ||
				slices.ContainsFunc(search.deleted, row.TimeRange{Min: timestamp, Max: timestamp}.Overlaps) {
				continue
			}
		}
		*candidate = latestCandidate{found: true, rowNumber: number, timestamp: timestamp, value: values.Value}
		improved = true
	}
	return improved
}

func (r *Reader) searchSegment(source *fragment) error {
	search := &r.latest
	blocks := source.index.Blocks
	blocks = blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Min > search.times.Max })]
	for i, field := range search.fields {
		candidate := &search.candidates[i]
		walker := &search.cursor
		times := search.narrowRange(candidate)
		walker.reset(r, source, field, times, nil)
		for index := min(len(blocks), walker.blockCount) - 1; index >= 0 && blocks[index].Times.Max >= times.Min; index-- {
			if err := walker.loadBlock(index); err != nil {
				return err
			}
			if start, end := segment.FindRows(walker.Timestamps, times); start < end {
				value := search.copyText(walker.Values.Value(end - 1))
				*candidate = latestCandidate{found: true, timestamp: walker.Timestamps[end-1], value: value}
				break
			}
		}
	}
	return nil
}
