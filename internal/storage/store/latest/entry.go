package latest

import (
	"math"
	"slices"
	"sync"
	"unique"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const (
	fieldBytes         = 21 // A timestamp, the bits, an index and a kind.
	maxPrefetchedBytes = 4 << 10
	// Past maxOverwrittenTextBytes an entry is rebuilt by a search, which drops the text of overwritten strings.
	maxOverwrittenTextBytes = 4 << 10
)

// KindAbsent marks a field without a value.
const KindAbsent row.Kind = math.MaxUint8

// Readings holds one reading per field index of a source. The timestamp of a value of KindAbsent is the least one.
type Readings struct {
	Timestamps []int64
	Values     codec.Column
}

// Row holds the latest reading of some fields of one source, as parallel arrays that ascend by field name.
type Row struct {
	Fields     []row.FieldIndex
	Names      catalog.NameList // Empty if it has not been looked up.
	Timestamps []int64
	Values     codec.Column
	// NewerFields lists the fields that Cache.copyRow left at KindAbsent.
	NewerFields []row.FieldIndex
}

// Reset empties r and keeps its memory.
func (r *Row) Reset() {
	r.Fields = r.Fields[:0]
	r.Names = ""
	r.Timestamps = r.Timestamps[:0]
	r.Values.Reset()
	r.NewerFields = r.NewerFields[:0]
}

// AddReading appends the reading of field.
func (r *Row) AddReading(field row.FieldIndex, timestamp int64, value row.Value) {
	r.Fields = append(r.Fields, field)
	r.Timestamps = append(r.Timestamps, timestamp)
	r.Values.Append(value)
}

// entry is the cached state of one source.
type entry struct {
	mutex sync.Mutex
	// The entry reflects all rows through position and none after limit. They differ only after an incomplete update.
	position, limit memtable.Position
	floor           int64 // A retention entry raises it without changing position.
	Readings
	// subset lists the fields that Readings is right for, in ascending order. If it is nil, those are all
	// that the source had at position.
	subset         []row.FieldIndex
	sortedFields   []row.FieldIndex // The same fields, by name.
	names          catalog.NameList
	namesHandle    unique.Handle[catalog.NameList] // It lets other entries share names.
	wasDense       bool                            // The last applied row had every field.
	idleFlushCount uint8
}

func (e *entry) countFields() int { return len(e.Timestamps) }

func (e *entry) estimateBytes() int64 {
	return int64(fieldBytes*e.countFields() + cap(e.Values.Text) + 4*cap(e.subset))
}

// applyNewRows applies the source's rows after the entry's position, in place. If it reports false, it may have applied some of them.
func (e *entry) applyNewRows(reader *Reader, source row.SourceID) bool {
	if e.wasDense { // A row with every field supersedes the older ones.
		rows, isListed := reader.listRows(source, e.position, true)
		isApplied, areDense := e.applyRows(rows)
		if isListed && isApplied && areDense {
			return true
		}
	}
	rows, isListed := reader.listRows(source, e.position, false)
	isApplied, _ := e.applyRows(rows)
	return isListed && isApplied
}

func (e *entry) applyRows(rows []row.Row) (isApplied, areDense bool) {
	areDense = true
	for _, encoded := range rows {
		if len(e.Values.Text) > maxOverwrittenTextBytes {
			return false, false
		}
		e.wasDense = e.applyRow(encoded)
		areDense = areDense && e.wasDense
	}
	return true, areDense
}

// applyRow overwrites the readings that are not after encoded. It reports whether encoded has every field.
func (r *Readings) applyRow(encoded row.Row) (isDense bool) {
	isFinished, isDense := encoded.ScatterNumbers(r.Timestamps, r.Values.Kinds, r.Values.Bits)
	if isFinished {
		return isDense
	}
	timestamp := encoded.Timestamp()
	count := 0
	isOrdered := true
	for values := encoded.Values(); values.Next(); count++ {
		field := int(values.Field)
		isOrdered = isOrdered && field == count
		if field >= len(r.Timestamps) || timestamp < r.Timestamps[field] {
			continue
		}
		r.Timestamps[field] = timestamp
		r.Values.Kinds[field] = values.Value.Kind
		r.Values.Bits[field] = values.Value.Bits
		if values.Value.Kind == row.KindString {
			r.Values.Bits[field] = r.Values.AppendText(values.Value.Text)
		}
	}
	return isOrdered && count == len(r.Timestamps)
}

// allocateArrays moves the arrays that have an element per field to one block of memory, which a query loads as a whole.
func (e *entry) allocateArrays(capacity int) {
	words := make([]uint64, (fieldBytes*capacity+7)/8)
	rest := unsafe.Pointer(&words[2*capacity])
	e.Timestamps = append(unsafe.Slice((*int64)(unsafe.Pointer(&words[0])), capacity)[:0], e.Timestamps...)
	e.Values.Bits = append(words[capacity:capacity:2*capacity], e.Values.Bits...)
	e.sortedFields = append(unsafe.Slice((*row.FieldIndex)(rest), capacity)[:0], e.sortedFields...)
	e.Values.Kinds = append(unsafe.Slice((*row.Kind)(unsafe.Add(rest, capacity*int(unsafe.Sizeof(row.FieldIndex(0))))), capacity)[:0], e.Values.Kinds...)
}

// prefetchArrays requires the mutex.
func (e *entry) prefetchArrays() {
	if len(e.sortedFields) > 0 {
		prefetch.Bytes(unsafe.Pointer(unsafe.SliceData(e.Timestamps)), min(fieldBytes*cap(e.Timestamps), maxPrefetchedBytes))
		prefetch.Bytes(unsafe.Pointer(unsafe.StringData(string(e.names))), min(len(e.names), maxPrefetchedBytes))
	}
}

// tracksFields reports whether the entry needs only new rows to answer for fields, of a source that now has fieldCount.
func (e *entry) tracksFields(fields []row.FieldIndex, fieldCount int) bool {
	if e.subset == nil {
		return fieldCount <= len(e.sortedFields)
	}
	return !slices.ContainsFunc(fields, func(field row.FieldIndex) bool {
		_, isFound := slices.BinarySearch(e.subset, field)
		return !isFound
	})
}

// searchLayers updates the entry from any layers, and makes it track selection.
func (e *entry) searchLayers(reader *Reader, selection catalog.Selection, fieldCount int) error {
	subset := e.subset
	isComplete := subset == nil && len(e.sortedFields) > 0
	if !isComplete && !e.tracksFields(selection.Fields, fieldCount) { // The added fields need all layers.
		var start memtable.Position
		e.position = start
		e.Timestamps = e.Timestamps[:0]
		e.Values.Reset()
		subset = slices.Compact(slices.Sorted(slices.Values(slices.Concat(subset, selection.Fields))))
		if isWideSelection(catalog.Selection{Fields: subset}, fieldCount) {
			subset = nil
		}
	}
	selection.Fields = subset
	if subset == nil {
		selection.Fields = catalog.ListFields(fieldCount)
	}
	e.extendArrays(fieldCount)
	if err := reader.updateReadings(selection, e.position, &e.Readings); err != nil {
		return err
	}
	e.subset = subset
	if len(selection.Fields) > len(e.sortedFields) {
		// The entry keeps the order, and few wide sources have equal names in an equal order, so the NameOrderCache would only fill up.
		order := computeNameOrder(reader.listNames(selection), len(selection.Fields))
		e.sortedFields = e.sortedFields[:0]
		for _, index := range order.indexes {
			e.sortedFields = append(e.sortedFields, selection.Fields[index])
		}
		e.namesHandle = unique.Make(order.names)
		e.names = e.namesHandle.Value()
	}
	e.floor = reader.readingsFloor
	return nil
}

// extendArrays adds absent readings up to fieldCount.
func (e *entry) extendArrays(fieldCount int) {
	if fieldCount >= cap(e.Timestamps) {
		e.allocateArrays(fieldCount + 1) // Row.ScatterNumbers uses one more element.
	}
	for e.countFields() < fieldCount {
		e.Timestamps = append(e.Timestamps, math.MinInt64)
		e.Values.Append(row.Value{Kind: KindAbsent})
	}
}

func (e *entry) copyReadings(dst *Row, fields []row.FieldIndex, times row.TimeRange) {
	if len(fields) == len(e.sortedFields) {
		isCopied := e.copyCompleteRow(dst, times)
		if isCopied {
			return
		}
	}
	for _, field := range e.sortedFields {
		if len(fields) < len(e.sortedFields) {
			if _, isSelected := slices.BinarySearch(fields, field); !isSelected {
				continue
			}
		}
		switch timestamp := e.Timestamps[field]; {
		case e.Values.Kinds[field] == KindAbsent || timestamp < times.Min:
		case timestamp > times.Max:
			dst.AddReading(field, timestamp, row.Value{Kind: KindAbsent})
			dst.NewerFields = append(dst.NewerFields, field)
		default:
			dst.AddReading(field, timestamp, e.Values.Value(int(field)))
		}
	}
}

// copyCompleteRow fills the empty dst, unless a field lacks a reading within times.
func (e *entry) copyCompleteRow(dst *Row, times row.TimeRange) bool {
	count := len(e.sortedFields)
	timestamps := slices.Grow(dst.Timestamps, count)[:count]
	kinds := slices.Grow(dst.Values.Kinds, count)[:count]
	bits := slices.Grow(dst.Values.Bits, count)[:count]
	storedTimestamps := e.Timestamps
	storedKinds := e.Values.Kinds[:len(storedTimestamps)]
	storedBits := e.Values.Bits[:len(storedTimestamps)]
	for index, field := range e.sortedFields {
		timestamp := storedTimestamps[field]
		kind := storedKinds[field]
		if kind == KindAbsent || !times.Contains(timestamp) {
			return false
		}
		timestamps[index] = timestamp
		kinds[index] = kind
		bits[index] = storedBits[field]
	}
	dst.Fields = append(dst.Fields, e.sortedFields...)
	dst.Names = e.names
	dst.Timestamps = timestamps
	dst.Values.Kinds = kinds
	dst.Values.Bits = bits
	dst.Values.Text = append(dst.Values.Text, e.Values.Text...)
	return true
}
