package latest

import (
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

const (
	// MinCachedFields is the size below which a selection, like one of a small share of its source's fields, first searches
	// up to maxQuickRows newest rows of the source. They hold the fields that are sampled often, which then need no cache entry.
	MinCachedFields = 4
	maxQuickRows    = 4
	// maxIdleBytes bounds the buffers of a detached Reader, which no query is charged for.
	maxIdleBytes = 1 << 20
	// MaxRowTextBytes bounds the strings in a search of several fields.
	MaxRowTextBytes = 2 << 20
)

// ErrLargeRow means that the strings of several fields exceed MaxRowTextBytes. Nothing has been visited, and the caller divides the selection.
var ErrLargeRow = errors.New("the latest strings of the selected fields are too large for one row")

// latestSearch holds the best reading so far of each selected field. Data is searched from the newest log
// position back, so a reading replaces the best one only if its timestamp is greater.
type latestSearch struct {
	rows        []row.Row // The result of listRows.
	fields      []row.FieldIndex
	candidates  []latestCandidate // Parallel to fields.
	times       row.TimeRange
	text        []byte // The last of the arrays that hold the results of copyText.
	copiedBytes int    // The total length of those results.
	deleted     []row.TimeRange
}

type latestCandidate struct {
	found     bool
	isCached  bool   // The timestamp is one nanosecond early, between loadCandidates and storeCandidates.
	rowNumber uint32 // If it is from the memtable being searched: within one row, the later value wins.
	timestamp int64
	value     row.Value
}

func (l *latestSearch) begin(fields []row.FieldIndex, times row.TimeRange) {
	clear(l.candidates)
	l.fields = fields
	l.times = times
	l.text, l.copiedBytes = l.text[:0], 0
	l.candidates = slices.Grow(l.candidates[:0], len(fields))[:len(fields)]
}

// copyText returns value with text that lasts until the next search.
func (l *latestSearch) copyText(value row.Value) row.Value {
	if value.Kind != row.KindString {
		return value
	}
	if len(value.Text) > cap(l.text)-len(l.text) { // Earlier results keep their array, so append would multiply them.
		l.text = make([]byte, 0, max(len(value.Text), 2*cap(l.text)))
	}
	textStart := len(l.text)
	l.text, l.copiedBytes = append(l.text, value.Text...), l.copiedBytes+len(value.Text)
	value.Text = l.text[textStart:len(l.text):len(l.text)]
	return value
}

// checkTextBytes returns ErrLargeRow if textBytes are too many for the search.
func (l *latestSearch) checkTextBytes(textBytes int) error {
	if textBytes > MaxRowTextBytes && len(l.fields) > 1 {
		return ErrLargeRow
	}
	return nil
}

// checkCandidates precedes a copy of the candidates, whose strings may still be those of a memtable.
func (l *latestSearch) checkCandidates() error {
	textBytes := 0
	for i := range l.candidates {
		textBytes += len(l.candidates[i].value.Text)
	}
	return l.checkTextBytes(textBytes)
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

// Reader finds the latest readings in the layers of one snapshot, on one goroutine. Its zero value is ready for Attach.
type Reader struct {
	layers        *layers.Reader
	state         *layers.State
	cache         *Cache
	readingsFloor int64
	search        latestSearch
	result        Row
	pinned        Row // It replaces result if it IsPinned.
	nameOrders    NameOrderCache
	nameBuffer    []byte
	lastOrder     nameOrder // The previous result of findNameOrder.
	attachCount   uint64
	smallOrders   *[smallOrderCount]smallOrder
	// lastBlock, unless nil, is the block of the cache that copyRow used last.
	lastBlock      *block
	lastBlockIndex row.SourceID
	// flushed is the result of loadFlushedRows, if hasLoadedFlushedRows.
	flushed              *flushedRows
	hasLoadedFlushedRows bool
}

// Attach makes a new or detached reader read the layers of base from readingsFloor on. cache is nil if they have no memtables.
func (r *Reader) Attach(base *layers.Reader, cache *Cache, nameOrders NameOrderCache, readingsFloor int64) {
	r.layers, r.state, r.cache, r.nameOrders, r.readingsFloor = base, base.State(), cache, nameOrders, readingsFloor
	r.attachCount++
}

// Detach drops the references to the caches and to the memtables, and keeps the buffers.
func (r *Reader) Detach() {
	r.cache, r.lastBlock = nil, nil
	r.pinned.unpin()
	r.flushed, r.hasLoadedFlushedRows = nil, false
	r.nameOrders = NameOrderCache{}
	r.search.dropRows()
	if r.SumCapacity()+cap(r.nameBuffer) > maxIdleBytes {
		r.search, r.result, r.nameBuffer, r.lastOrder = latestSearch{}, Row{}, nil, nameOrder{}
	}
}

// SumCapacity returns the memory of the buffers, which grow with the largest row that r has found.
func (r *Reader) SumCapacity() int {
	return r.result.SumCapacity() + cap(r.search.text) + cap(r.search.candidates)*int(unsafe.Sizeof(latestCandidate{}))
}

// SumCapacity returns the memory of the readings.
func (r *Row) SumCapacity() int {
	return cap(r.Timestamps)*(readingBytes+int(unsafe.Sizeof(row.FieldIndex(0)))) + cap(r.Values.Text) + len(r.Names)
}

// Visit visits, for each field of the selection that has one, the reading with the greatest timestamp within times.
// The fields ascend by name. In that order the sources of one model share their names, whichever field arrived first.
func (r *Reader) Visit(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamp int64, value row.Value) error,
) error {
	result, err := r.findLatest(selection, times)
	for i := 0; err == nil && i < len(result.Fields); i++ {
		err = visit(result.Fields[i], result.Timestamps[i], result.Values.Value(i))
	}
	return err
}

// FindRow returns what Visit visits. The result is valid until the reader's next call, and must not be modified.
func (r *Reader) FindRow(selection catalog.Selection, times row.TimeRange) (*Row, error) {
	result, err := r.findLatest(selection, times)
	if err != nil {
		return nil, err
	}
	if result.Names == "" && len(result.Fields) > 0 {
		result.Names = r.state.Catalog.ListNames(selection.Source, result.Fields)
	}
	return result, nil
}

// AdvanceCache moves the recently used entries past the memtable that starts at log index first, before its flush drops it.
func (r *Reader) AdvanceCache(first topology.LogIndex) {
	r.cache.advanceEntries(r, first)
	r.advanceFlushedRows(first)
}

// findLatest may leave the result's Names empty.
func (r *Reader) findLatest(selection catalog.Selection, times row.TimeRange) (*Row, error) {
	result := &r.result
	result.Reset()
	r.pinned.unpin()
	times.Min = max(times.Min, r.readingsFloor)
	if len(selection.Fields) > 0 && r.cache != nil {
		isServed, err := r.findLiveReadings(selection, times)
		if r.pinned.IsPinned() {
			result = &r.pinned
		}
		if isServed || err != nil {
			return result, err
		}
	}
	search := &r.search
	r.layers.BeginSource(selection)
	search.begin(selection.Fields, times)
	defer search.begin(nil, times) // The pooled memory must not keep a memtable's commands alive.
	if err := r.searchLayers(memtable.Position{}); err != nil {
		return nil, err
	}
	r.copyCandidates(selection)
	return result, nil
}

// findLiveReadings fills r.result or r.pinned from the newest rows or through the cache, if one of them suits the query.
func (r *Reader) findLiveReadings(selection catalog.Selection, times row.TimeRange) (isServed bool, err error) {
	if len(selection.Fields) < MinCachedFields && r.copyNewestRow(selection, times) {
		return true, nil
	}
	if r.state.Catalog.IsSparse(selection.Source) { // An entry of the cache has an element per field index.
		return false, nil
	}
	fieldCount := r.state.Catalog.FieldCount(selection.Source)
	isWide := isWideSelection(selection, fieldCount)
	if !isWide || len(selection.Fields) < MinCachedFields {
		isServed = r.searchNewestRows(selection, times)
		if isServed || !isWide && times.Max < r.state.FindLiveStart() {
			return isServed, nil
		}
	}
	isServed, err = r.cache.copyRow(r, selection, fieldCount, times)
	if errors.Is(err, ErrLargeRow) { // The entry may track more fields than are selected.
		return false, nil
	}
	if !isServed || err != nil {
		return false, err
	}
	return true, r.searchNewerFields(selection.Source, times)
}

// searchNewestRows fills r.result, and reports true, if up to maxQuickRows rows of the active memtable decide all fields.
func (r *Reader) searchNewestRows(selection catalog.Selection, times row.TimeRange) bool {
	search := &r.search
	r.layers.BeginSource(selection)
	search.begin(selection.Fields, times)
	defer search.begin(nil, times)
	view := r.state.ActiveView()
	open, isFinished := r.searchMemtable(view, times, 0, maxQuickRows)
	if !isFinished || r.mayHaveOlderLayer(len(r.state.Memtables)-1, selection.Source, open) || search.checkCandidates() != nil {
		return false
	}
	r.copyCandidates(selection)
	return true
}

// mayHaveOlderLayer reports whether a layer before the memtable at memtableIndex may have a reading of source within times.
func (r *Reader) mayHaveOlderLayer(memtableIndex int, source row.SourceID, times row.TimeRange) bool {
	memtables := r.state.Memtables
	for index := range memtableIndex {
		number := memtables[index].FindNewestRow(source)
		if number != 0 && memtables[index].Link(number).MaxTimestamp >= times.Min {
			return true
		}
	}
	current := r.state.Version
	for rank := len(current.Segments) - 1; rank >= 0 && current.TimeBounds[rank] >= times.Min; rank-- {
		if flushed := r.loadFlushedRows().findRow(source); flushed != nil && flushed.Timestamp() < times.Min {
			return false
		}
		mayHold, err := current.Segments[rank].MayHold(source, times)
		if mayHold || err != nil || current.LacksTombstones { // The full search reports the errors.
			return true
		}
	}
	return false
}

// copyCandidates appends the readings that the search has found to the empty r.result.
func (r *Reader) copyCandidates(selection catalog.Selection) {
	search := &r.search
	order := r.findNameOrder(selection)
	for _, i := range order.indexes {
		if candidate := &search.candidates[i]; candidate.found {
			r.result.AddReading(selection.Fields[i], candidate.timestamp, candidate.value)
		}
	}
	if len(r.result.Fields) == len(order.indexes) {
		r.result.Names = order.names
	}
}

// searchNewerFields replaces the placeholders in r.result, of the fields whose latest reading is after times. A PromQL
// query that was delayed has some. They are the fast fields, so their search ends within a few rows, unlike that of all.
func (r *Reader) searchNewerFields(source row.SourceID, times row.TimeRange) error {
	result := &r.result
	search := &r.search
	fields := result.NewerFields
	if len(fields) == 0 {
		return nil
	}
	slices.Sort(fields)
	r.layers.BeginSource(catalog.Selection{Source: source, Fields: fields})
	search.begin(fields, times)
	defer search.begin(nil, times)
	if err := r.searchLayers(memtable.Position{}); err != nil {
		return err
	}
	values := &result.Values
	count := 0
	for index, field := range result.Fields {
		timestamp := result.Timestamps[index]
		kind := values.Kinds[index]
		bits := values.Bits[index]
		if kind == KindAbsent {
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
func (r *Reader) searchLayers(after memtable.Position) error {
	search := &r.search
	open := search.computeOpenRange()
	for i := len(r.state.Memtables) - 1; i >= 0; i-- {
		view := &r.state.Memtables[i]
		if view.Table.First == after.First {
			r.searchMemtable(view, open, after.RowCount, math.MaxInt)
			return search.checkCandidates()
		}
		if view.Times.Overlaps(open) {
			open, _ = r.searchMemtable(view, open, 0, math.MaxInt)
		}
	}
	segments := r.state.Version.Segments
	for rank := len(segments) - 1; rank >= 0 && segments[rank].Last.Index >= after.First && r.state.Version.TimeBounds[rank] >= open.Min; rank-- {
		isFound, err := r.layers.SelectSegment(rank, open)
		if isFound {
			err = r.searchSegment()
			open = search.computeOpenRange()
		}
		if err != nil {
			return err
		}
	}
	return search.checkCandidates()
}

// searchMemtable updates the candidates from the rows within open after the first skippedRows, and returns the new open range.
// It stops unfinished after maxRows rows.
func (r *Reader) searchMemtable(view *memtable.View, open row.TimeRange, skippedRows uint32, maxRows int) (_ row.TimeRange, isFinished bool) {
	search := &r.search
	for i := range search.candidates {
		search.candidates[i].rowNumber = 0
	}
	for number := view.FindNewestRow(r.layers.Source()); number > skippedRows; {
		link := view.Link(number)
		if link.MaxTimestamp < open.Min {
			break
		}
		if maxRows == 0 {
			return open, false
		}
		maxRows--
		if encoded := view.ReadRow(link); open.Contains(encoded.Timestamp()) {
			isImproved := r.searchRow(view, number, encoded)
			if isImproved {
				open = search.computeOpenRange()
			}
		}
		number = link.Previous
	}
	return open, true
}

func (r *Reader) searchRow(view *memtable.View, number uint32, encoded row.Row) (improved bool) {
	search := &r.search
	timestamp := encoded.Timestamp()
	if len(search.fields) <= layers.MaxLookupFields {
		for index, field := range search.fields {
			if candidate := &search.candidates[index]; candidate.found && candidate.timestamp >= timestamp {
				continue
			}
			if value, isFound := encoded.Find(field); isFound && !r.isValueDeleted(view, number, field, timestamp) {
				search.candidates[index] = latestCandidate{found: true, rowNumber: number, timestamp: timestamp, value: value}
				improved = true
			}
		}
		return improved
	}
	values := encoded.Values()
	for values.Next() {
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
		if r.isValueDeleted(view, number, values.Field, timestamp) {
			continue
		}
		*candidate = latestCandidate{found: true, rowNumber: number, timestamp: timestamp, value: values.Value}
		improved = true
	}
	return improved
}

// isValueDeleted reports whether a tombstone hides a value of the current source in the view's row with the given number.
func (r *Reader) isValueDeleted(view *memtable.View, number uint32, field row.FieldIndex, timestamp int64) bool {
	if len(r.layers.SourceTombstones()) == 0 && len(view.Tombstones) == 0 {
		return false
	}
	search := &r.search
	search.deleted = r.layers.AppendDeleted(search.deleted[:0], field, view.LastIndex)
	return view.HidesValue(number, r.layers.Source(), field, timestamp) ||
		slices.ContainsFunc(search.deleted, row.TimeRange{Min: timestamp, Max: timestamp}.Overlaps)
}

// searchSegment updates the candidates from the segment that r.layers has selected.
func (r *Reader) searchSegment() error {
	search := &r.search
	for i, field := range search.fields {
		candidate := &search.candidates[i]
		timestamp, value, isFound, err := r.layers.FindLastReading(field, search.narrowRange(candidate))
		if err != nil {
			return err
		}
		if isFound {
			*candidate = latestCandidate{found: true, timestamp: timestamp, value: search.copyText(value)}
			if err := search.checkTextBytes(search.copiedBytes); err != nil {
				return err
			}
		}
	}
	return nil
}
