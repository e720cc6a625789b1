package latest

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unique"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const (
	readingBytes       = 17 // A timestamp, the bits and a kind.
	indexBytes         = 4
	maxPrefetchedBytes = 4 << 10
	// Past maxOverwrittenTextBytes an entry is rebuilt by a search, which drops the text of overwritten strings.
	maxOverwrittenTextBytes = 4 << 10
)

// KindAbsent marks a field without a value.
const KindAbsent row.Kind = math.MaxUint8

// readings holds the readings of some fields of a source in the order of their names, so that a query uses them in place.
// The timestamp of a value of KindAbsent is the least one. The last element of each array takes the values of the other fields.
type readings struct {
	slots      []uint32 // The index of each field's reading, and then the last index.
	timestamps []int64
	values     codec.Column
	pinCount   *atomic.Int32 // The arrays must not change while it is positive.
}

// Row holds the latest reading of some fields of one source, as parallel arrays that ascend by field name.
type Row struct {
	Fields     []row.FieldIndex
	Names      catalog.NameList // Empty if it has not been looked up.
	Timestamps []int64
	Values     codec.Column
	// NewerFields lists the fields that Cache.copyRow left at KindAbsent.
	NewerFields []row.FieldIndex

	// These are set if the row refers to the memory of an entry; see Pin.
	contentID uint64
	pinCount  *atomic.Int32
}

// Reset empties r, which must not be IsPinned, and keeps its memory.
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
	readings
	contentID uint64 // That of a Pin, or 0 if the readings have had none since their last change.
	// bounds contains the timestamp of every tracked field, if isBounded. No field is then absent.
	bounds row.TimeRange
	// subset lists the tracked fields in ascending order. If it is nil, those are all that the source had at position.
	subset         []row.FieldIndex
	sortedFields   []row.FieldIndex // The same fields, by name. The elements never change.
	names          catalog.NameList
	namesHandle    unique.Handle[catalog.NameList] // It lets other entries share names.
	isBounded      bool
	wasDense       bool // The last applied row had every field.
	idleFlushCount uint8
}

// countFields returns the number of field indexes that the source had at the last search.
func (e *entry) countFields() int { return max(0, len(e.slots)-1) }

func (e *entry) estimateBytes() int64 {
	return int64(readingBytes*len(e.timestamps) + cap(e.values.Text) + indexBytes*(len(e.slots)+cap(e.sortedFields)+cap(e.subset)))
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
	if len(rows) > 0 {
		e.beginUpdate()
	}
	for _, encoded := range rows {
		if len(e.values.Text) > maxOverwrittenTextBytes {
			return false, false
		}
		e.bounds.Max = max(e.bounds.Max, encoded.Timestamp())
		e.wasDense = e.applyRow(encoded)
		areDense = areDense && e.wasDense
	}
	return true, areDense
}

// applyRow overwrites the readings that are not after encoded. It reports whether encoded has every field.
func (r *readings) applyRow(encoded row.Row) (isDense bool) {
	isFinished, isDense := encoded.ScatterNumbers(r.slots, r.timestamps, r.values.Kinds, r.values.Bits)
	if isFinished {
		return isDense
	}
	timestamp := encoded.Timestamp()
	count := 0
	isOrdered := true
	fieldCount := len(r.slots) - 1
	values := encoded.Values()
	for ; values.Next(); count++ {
		isOrdered = isOrdered && int(values.Field) == count
		slot := r.slots[min(int(values.Field), fieldCount)]
		if slot == r.slots[fieldCount] || timestamp < r.timestamps[slot] {
			continue
		}
		r.timestamps[slot] = timestamp
		r.values.Kinds[slot] = values.Value.Kind
		r.values.Bits[slot] = values.Value.Bits
		if values.Value.Kind == row.KindString {
			r.values.Bits[slot] = r.values.AppendText(values.Value.Text)
		}
	}
	return isOrdered && count == fieldCount
}

// allocateReadings returns undefined readings of sortedFields, in one block of memory, which a query loads as a whole.
func allocateReadings(sortedFields []row.FieldIndex, fieldCount int) readings {
	length := len(sortedFields) + 1
	bitsStart := 1 + length
	kindsStart := bitsStart + length
	slotsStart := kindsStart + (length+7)/8
	words := make([]uint64, slotsStart+(indexBytes*(fieldCount+1)+7)/8)
	allocated := readings{
		pinCount:   (*atomic.Int32)(unsafe.Pointer(&words[0])),
		timestamps: unsafe.Slice((*int64)(unsafe.Pointer(&words[1])), length),
		values:     codec.Column{Bits: words[bitsStart:kindsStart], Kinds: unsafe.Slice((*row.Kind)(unsafe.Pointer(&words[kindsStart])), length)},
		slots:      unsafe.Slice((*uint32)(unsafe.Pointer(&words[slotsStart])), fieldCount+1),
	}
	for field := range allocated.slots {
		allocated.slots[field] = uint32(len(sortedFields))
	}
	for slot, field := range sortedFields {
		allocated.slots[field] = uint32(slot)
	}
	return allocated
}

// prefetchArrays requires the mutex.
func (e *entry) prefetchArrays() {
	prefetch.Bytes(unsafe.Pointer(e.pinCount), min(readingBytes*(len(e.timestamps)+1)+indexBytes*len(e.slots), maxPrefetchedBytes))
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

// searchLayers updates the entry from any layers, and makes it track selection. After an error it is unchanged.
func (e *entry) searchLayers(reader *Reader, selection catalog.Selection, fieldCount int) error {
	subset, position, known := e.subset, e.position, e.readings
	isComplete := subset == nil && len(e.sortedFields) > 0
	if !isComplete && !e.tracksFields(selection.Fields, fieldCount) { // The added fields need all layers.
		position, known = memtable.Position{}, readings{}
		subset = slices.Compact(slices.Sorted(slices.Values(slices.Concat(subset, selection.Fields))))
		if isWideSelection(catalog.Selection{Fields: subset}, fieldCount) {
			subset = nil
		}
	}
	selection.Fields = subset
	if subset == nil {
		selection.Fields = catalog.ListFields(fieldCount)
	}
	search := &reader.search
	reader.layers.BeginSource(selection)
	search.begin(selection.Fields, row.TimeRange{Min: reader.readingsFloor, Max: row.AllTime.Max})
	defer search.begin(nil, search.times)
	search.loadCandidates(&known)
	if err := reader.searchLayers(position); err != nil {
		return err
	}
	if len(selection.Fields) > len(e.sortedFields) {
		// The entry keeps the order, and few wide sources have equal names in an equal order, so the NameOrderCache would only fill up.
		order := computeNameOrder(reader.listNames(selection), len(selection.Fields))
		for rank, index := range order.indexes {
			order.indexes[rank] = selection.Fields[index]
		}
		e.sortedFields = order.indexes
		e.namesHandle = unique.Make(order.names)
		e.names = e.namesHandle.Value()
		e.readings = allocateReadings(e.sortedFields, fieldCount)
	}
	e.beginUpdate()
	search.storeCandidates(&e.readings)
	e.subset, e.floor, e.isBounded = subset, reader.readingsFloor, false
	return nil
}

// copyReadings fills the empty dst.
func (e *entry) copyReadings(dst *Row, fields []row.FieldIndex, times row.TimeRange) {
	for slot, field := range e.sortedFields {
		if len(fields) < len(e.sortedFields) {
			if _, isSelected := slices.BinarySearch(fields, field); !isSelected {
				continue
			}
		}
		switch timestamp := e.timestamps[slot]; {
		case e.values.Kinds[slot] == KindAbsent || timestamp < times.Min:
		case timestamp > times.Max:
			dst.AddReading(field, timestamp, row.Value{Kind: KindAbsent})
			dst.NewerFields = append(dst.NewerFields, field)
		default:
			dst.AddReading(field, timestamp, e.values.Value(slot))
		}
	}
}

// isWithin reports whether every tracked field has a reading within times.
func (e *entry) isWithin(times row.TimeRange) bool {
	if !e.isBounded || e.bounds.Min < times.Min || e.bounds.Max > times.Max { // New rows leave the bounds wider than necessary.
		count := len(e.sortedFields)
		e.bounds = row.TimeRange{Min: slices.Min(e.timestamps[:count]), Max: slices.Max(e.timestamps[:count])}
		e.isBounded = !slices.Contains(e.values.Kinds[:count], KindAbsent)
	}
	return e.isBounded && times.Min <= e.bounds.Min && e.bounds.Max <= times.Max
}
