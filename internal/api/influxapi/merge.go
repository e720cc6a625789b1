package influxapi

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Estimates of heap use, with the slack of slices and maps.
const (
	readingBytes = 24
	columnBytes  = 160
	sourceBytes  = 256
)

// column holds the readings of one field of a source. Those of a subquery may be format.KindMissing, and repeat timestamps.
type column struct {
	slot       int
	timestamps []int64
	values     codec.Column
	position   int
}

// minPooledReadings is the length from which a column probably grows further, and so gains from used buffers.
const minPooledReadings = 512

var columnPool sync.Pool

// adoptPooledBuffers requires an empty column.
func (c *column) adoptPooledBuffers() {
	if pooled, isFound := columnPool.Get().(*column); isFound {
		c.timestamps, c.values = pooled.timestamps[:0], pooled.values
		c.values.Reset()
	}
}

func (c *column) readValue(index int) value {
	switch kind, bits := c.values.Kinds[index], c.values.Bits[index]; {
	case kind == row.KindString:
		return makeString(string(c.values.Value(index).Text))
	case kind == format.KindMissing || rollup.IsStalenessMarker(kind, bits):
		return value{}
	default:
		return convertNumber(kind, bits)
	}
}

type tagCell struct {
	slot int
	text string
}

// source holds the columns that share their tags. Their readings of one timestamp form a row.
type source struct {
	key     string
	group   *group
	tags    []tagCell
	columns []column
}

// batch holds the input of a selection, or a part of it.
type batch struct {
	*selection
	sources     []*source
	reservation *query.Reservation
	sizeBytes   int
}

func (s *selection) newBatch() *batch {
	return &batch{selection: s, reservation: s.service.NewReservation()}
}

// release keeps the buffers of about one slice for later ones.
func (b *batch) release() {
	pooledBytes := 0
	for _, current := range b.sources {
		for _, used := range current.columns {
			pooledBytes += cap(used.timestamps)*readingBytes + cap(used.values.Text)
			if cap(used.timestamps) >= minPooledReadings && pooledBytes <= 2*b.sliceBytes {
				columnPool.Put(new(used))
			}
		}
	}
	b.reservation.Release()
}

func (b *batch) visitColumns(visit func(*group, *column) error) error {
	for _, current := range b.sources {
		for index := range current.columns {
			if err := visit(current.group, &current.columns[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *batch) reserveBytes(sizeBytes int) error {
	b.sizeBytes += sizeBytes
	return b.reservation.Grow(sizeBytes)
}

func (b *batch) addSource(key []byte) (*source, error) {
	owner, err := b.findGroup(key)
	added := &source{key: string(key), group: owner}
	for name, text, rest, ok := row.CutLabel(key); ok && len(b.tagSlots) > 0; name, text, rest, ok = row.CutLabel(rest) {
		if slot, isNamed := b.tagSlots[string(name)]; isNamed {
			added.tags = append(added.tags, tagCell{slot, string(text)})
		}
	}
	b.sources = append(b.sources, added)
	return added, cmp.Or(err, b.reserveBytes(sourceBytes+3*len(key)))
}

// findTimeRange returns the extent of the readings, whose columns must be ascending.
func (b *batch) findTimeRange() row.TimeRange {
	times := row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}
	for _, current := range b.sources {
		for index := range current.columns {
			if timestamps := current.columns[index].timestamps; len(timestamps) > 0 {
				times = row.TimeRange{Min: min(times.Min, timestamps[0]), Max: max(times.Max, timestamps[len(timestamps)-1])}
			}
		}
	}
	return times
}

// reverseColumns turns ascending readings into descending ones.
func (b *batch) reverseColumns() {
	for _, current := range b.sources {
		for index := range current.columns {
			slices.Reverse(current.columns[index].timestamps)
			slices.Reverse(current.columns[index].values.Kinds)
			slices.Reverse(current.columns[index].values.Bits)
		}
	}
}

// rowConsumer receives the rows that satisfy the condition, group by group, each in the order of the selection.
type rowConsumer func(*group, *frame) error

// mergeRows passes on the rows of the batch, whose columns must be in the selection's order.
// isComplete means that consume has returned errGroupComplete for the last group.
func (b *batch) mergeRows(consume rowConsumer) (isComplete bool, err error) {
	byGroup := map[*group][]*source{}
	for _, current := range b.sources {
		byGroup[current.group] = append(byGroup[current.group], current)
	}
	input := &frame{slots: make([]value, b.slotCount)}
	for _, current := range slices.SortedFunc(maps.Keys(byGroup), b.compareGroups) {
		sources := byGroup[current]
		slices.SortStableFunc(sources, func(a, b *source) int { return strings.Compare(a.key, b.key) })
		err := b.mergeSources(sources, input, consume)
		if isComplete = errors.Is(err, errGroupComplete); err != nil && !isComplete {
			return false, err
		}
	}
	return isComplete, nil
}

// heapEntry is the next row of a source. Rows of one timestamp are in the order of their sources.
type heapEntry struct {
	order       int64 // The timestamp, XOR selection.orderMask.
	sourceIndex int
}

func (e heapEntry) precedes(other heapEntry) bool {
	return e.order < other.order || e.order == other.order && e.sourceIndex < other.sourceIndex
}

// siftDown restores the heap after a change at index. container/heap would make three calls through an interface at each level.
func siftDown(entries []heapEntry, index int) {
	moved := entries[index]
	for child := 2*index + 1; child < len(entries); child = 2*index + 1 {
		if child+1 < len(entries) && entries[child+1].precedes(entries[child]) {
			child++
		}
		if !entries[child].precedes(moved) {
			break
		}
		entries[index], index = entries[child], child
	}
	entries[index] = moved
}

func (b *batch) mergeSources(sources []*source, input *frame, consume rowConsumer) error {
	var entries []heapEntry
	for index, current := range sources {
		if order, hasRow := current.findNextOrder(b.orderMask); hasRow {
			entries = append(entries, heapEntry{order, index})
		}
	}
	for index := len(entries)/2 - 1; index >= 0; index-- {
		siftDown(entries, index)
	}
	for len(entries) > 0 {
		current := sources[entries[0].sourceIndex]
		input.timestamp = entries[0].order ^ b.orderMask
		current.takeRow(input)
		if b.condition == nil || b.condition(input).isTrue() {
			if err := consume(current.group, input); err != nil {
				return err
			}
		}
		if err := b.chargeWork(len(input.slots) + 1); err != nil {
			return err
		}
		var hasRow bool
		if entries[0].order, hasRow = current.findNextOrder(b.orderMask); !hasRow {
			entries[0], entries = entries[len(entries)-1], entries[:len(entries)-1]
		}
		if len(entries) > 1 {
			siftDown(entries, 0)
		}
	}
	return nil
}

func (s *source) findNextOrder(orderMask int64) (order int64, hasRow bool) {
	order = math.MaxInt64
	for index := range s.columns {
		if current := &s.columns[index]; current.position < len(current.timestamps) {
			order, hasRow = min(order, current.timestamps[current.position]^orderMask), true
		}
	}
	return order, hasRow
}

// takeRow moves the readings at input.timestamp into the slots of input.
func (s *source) takeRow(input *frame) {
	clear(input.slots)
	for _, tag := range s.tags {
		input.slots[tag.slot] = makeString(tag.text)
	}
	for index := range s.columns {
		if current := &s.columns[index]; current.position < len(current.timestamps) && current.timestamps[current.position] == input.timestamp {
			input.slots[current.slot] = current.readValue(current.position)
			current.position++
		}
	}
}
