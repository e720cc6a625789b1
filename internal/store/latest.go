package store

import (
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// latestSearch holds the best reading so far of each selected field. Data is searched from the newest log
// position back, so a reading replaces the best one only if its timestamp is greater.
type latestSearch struct {
	newerFields []row.FieldIndex // See searchNewerFields.
	fields      []row.FieldIndex
	candidates  []latestCandidate // Parallel to fields.
	times       row.TimeRange
	text        []byte
	deleted     []row.TimeRange
	cursor      cursor
	order       []row.FieldIndex
}

type latestCandidate struct {
	found     bool
	isCached  bool   // See latestEntry.loadCandidates.
	rowNumber uint32 // If it is from the memtable being searched: within one row, the later value wins.
	timestamp int64
	value     row.Value
}

func (l *latestSearch) begin(fields []row.FieldIndex, times row.TimeRange) {
	clear(l.candidates)
	l.fields, l.times, l.text = fields, times, l.text[:0]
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

// LatestRow holds the latest reading of some fields of one source, as parallel arrays.
type LatestRow struct {
	Fields     []row.FieldIndex
	Names      catalog.NameList
	Timestamps []int64
	Values     codec.Column
}

// Latest visits, for each field of the selection that has one, the reading with the greatest timestamp within times.
// The fields ascend by name. In that order the sources of one model share their names, whichever field arrived first.
func (r *Reader) Latest(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamp int64, value row.Value) error,
) error {
	latest, err := r.findLatest(selection, times)
	for i := 0; err == nil && i < len(latest.Fields); i++ {
		err = visit(latest.Fields[i], latest.Timestamps[i], latest.Values.Value(i))
	}
	return err
}

// FindLatestRow returns what Latest visits. The result is valid until the reader's next call, and must not be modified.
func (r *Reader) FindLatestRow(selection catalog.Selection, times row.TimeRange) (*LatestRow, error) {
	latest, err := r.findLatest(selection, times)
	if err != nil {
		return nil, err
	}
	if latest.Names == "" && len(latest.Fields) > 0 {
		latest.Names = r.snapshot.Catalog().ListNames(selection.Source, latest.Fields)
	}
	return latest, nil
}

func (l *LatestRow) reset() {
	l.Fields = l.Fields[:0]
	l.Names = ""
	l.Timestamps = l.Timestamps[:0]
	l.Values.Reset()
}

func (l *LatestRow) addReading(field row.FieldIndex, timestamp int64, value row.Value) {
	l.Fields, l.Timestamps = append(l.Fields, field), append(l.Timestamps, timestamp)
	l.Values.Append(value)
}

// findLatest may leave the result's Names empty.
func (r *Reader) findLatest(selection catalog.Selection, times row.TimeRange) (*LatestRow, error) {
	latest, search := &r.latestRow, &r.latest
	latest.reset()
	times.Min = max(times.Min, r.snapshot.floors.Readings)
	if count := len(selection.Fields); count > 0 && r.snapshot.cache != nil &&
		(count >= minCachedFields || r.snapshot.locateSource(selection.Source).rowCount == 0) {
		if fieldCount := r.snapshot.Catalog().FieldCount(selection.Source); count*minCachedFields >= fieldCount {
			search.newerFields = search.newerFields[:0]
			if isServed, err := r.copyCachedLatest(selection, times, fieldCount); err != nil {
				return nil, err
			} else if isServed {
				return latest, r.searchNewerFields(selection.Source, times)
			}
			latest.reset()
		}
	}
	r.beginSource(selection)
	search.begin(selection.Fields, times)
	defer search.begin(nil, times) // The pooled memory must not keep a memtable's commands alive.
	if err := r.searchLayers(searchPosition{}); err != nil {
		return nil, err
	}
	for _, i := range r.sortByName(selection) {
		if candidate := &search.candidates[i]; candidate.found {
			latest.addReading(selection.Fields[i], candidate.timestamp, candidate.value)
		}
	}
	return latest, nil
}

// searchNewerFields replaces the placeholders in r.latestRow, of the fields whose latest reading is after times. A PromQL
// query that was delayed has some. They are the fast fields, so their search ends within a few rows, unlike that of all.
func (r *Reader) searchNewerFields(source row.SourceID, times row.TimeRange) error {
	latest, search := &r.latestRow, &r.latest
	fields := search.newerFields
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
	values := &latest.Values
	count := 0
	for index, field := range latest.Fields {
		timestamp := latest.Timestamps[index]
		kind := values.Kinds[index]
		bits := values.Bits[index]
		if kind == kindAbsent {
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
		latest.Fields[count], latest.Timestamps[count], values.Kinds[count], values.Bits[count] = field, timestamp, kind, bits
		count++
	}
	latest.Fields = latest.Fields[:count]
	latest.Timestamps = latest.Timestamps[:count]
	values.Kinds = values.Kinds[:count]
	values.Bits = values.Bits[:count]
	return nil
}

// sortByName returns the indexes of selection.Fields in the order of their names. It is valid until the next call.
func (r *Reader) sortByName(selection catalog.Selection) []row.FieldIndex {
	r.latest.order = append(r.latest.order[:0], catalog.ListFields(len(selection.Fields))...)
	index := r.snapshot.Catalog()
	order := r.latest.order
	slices.SortFunc(order, func(left, right row.FieldIndex) int {
		return strings.Compare(index.FieldName(selection.Source, selection.Fields[left]), index.FieldName(selection.Source, selection.Fields[right]))
	})
	return order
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
		if encoded := view.readRow(link); open.Contains(encoded.Timestamp()) && r.searchRow(view, number, encoded) {
			open = search.computeOpenRange()
		}
		number = link.previous
	}
	return open
}

func (r *Reader) searchRow(view *memtableView, number uint32, encoded row.Row) (improved bool) {
	search, timestamp := &r.latest, encoded.Timestamp()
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
		*candidate, improved = latestCandidate{found: true, rowNumber: number, timestamp: timestamp, value: values.Value}, true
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
			if start, end := segment.FindRows(walker.timestamps, times); start < end {
				value := search.copyText(walker.values.Value(end - 1))
				*candidate = latestCandidate{found: true, timestamp: walker.timestamps[end-1], value: value}
				break
			}
		}
	}
	return nil
}
