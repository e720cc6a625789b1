// Package window holds the recent readings of a set of series in order of time, with one partial aggregate
// per interval and group of series. A sliding range then costs a few partials and the readings at its two edges.
//
// The readings stay because late rows overwrite: only they tell a new reading from a repeated or corrected one.
package window

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// MaxSeries bounds the series of a Table.
	MaxSeries = 1 << 16
	// maxCellShift is the base 2 logarithm of the longest cell, in nanoseconds.
	maxCellShift = 40
	// minPartialReadings is the number of readings per group from which a partial repays its memory.
	minPartialReadings = 8
	// maxCellOverflow is the factor by which a cell may exceed its expected size. Late readings search their cell.
	maxCellOverflow = 32

	// A block is a tree of three levels, numbered from the root in breadth-first order. Its leaves are cells.
	fanOutShift    = 3
	fanOut         = 1 << fanOutShift
	blockShift     = 2 * fanOutShift
	blockCellCount = 1 << blockShift
	firstLeaf      = 1 + fanOut
	nodeCount      = firstLeaf + blockCellCount

	summaryBytes = int(unsafe.Sizeof(rollup.Summary{}))
	readingBytes = int(unsafe.Sizeof(reading{}))
)

// reading is one value in a cell. From the highest bits, key holds the timestamp's offset in the cell, the series and the kind.
type reading struct{ key, bits uint64 }

func (r reading) offset() int64    { return int64(r.key >> 24) }
func (r reading) series() uint16   { return uint16(r.key >> 8) }
func (r reading) value() row.Value { return row.Value{Kind: row.Kind(r.key), Bits: r.bits} }

// block holds blockCellCount consecutive cells.
type block struct {
	index int64 // Its start, divided by its length.
	// partials holds, by node, nil or the summary of each group.
	partials [nodeCount][]rollup.Summary
	cells    [blockCellCount][]reading // In order of arrival.
}

// Table holds all readings of its series from Start on. It is not safe for concurrent use.
type Table struct {
	groups     []uint16 // By series.
	groupCount int
	// newest bounds, by series, the timestamps of the numeric readings in the cells and in the valid prefixes.
	newest []int64

	start        int64
	cellShift    uint
	cellCapacity int
	blocks       []*block // Ascending.
	recent       *block   // That of the last SetReading.
	prefixes     []*prefixSummary

	sizeBytes    int
	isOverflowed bool
}

// NewTable returns an empty table. groups has the group of each series, below groupCount.
// readingsPerSecond estimates the rate of all series together, and affects speed only.
func NewTable(groups []uint16, groupCount int, start int64, readingsPerSecond float64) *Table {
	cellReadings := float64(min(max(16, 2*len(groups)), 512))
	shift := min(bits.Len64(uint64(min(cellReadings*1e9/readingsPerSecond, 1<<62))>>1), maxCellShift)
	t := &Table{
		groups: groups, groupCount: groupCount, newest: slices.Repeat([]int64{math.MinInt64}, len(groups)), start: start, cellShift: uint(shift),
		cellCapacity: 8 + int(min(cellReadings, readingsPerSecond*float64(int64(1)<<shift)/1e9)*1.05),
	}
	t.sizeBytes = int(unsafe.Sizeof(*t)) + 10*len(groups)
	return t
}

// Start returns the timestamp from which the table has all readings.
func (t *Table) Start() int64 { return t.start }

// SizeBytes returns the table's memory.
func (t *Table) SizeBytes() int { return t.sizeBytes }

// IsOverflowed reports whether readings were far denser than expected. The table then ignores them, and must not be read.
func (t *Table) IsOverflowed() bool { return t.isOverflowed }

// NewestTimestamp returns an upper bound on the numeric readings of series, or the least int64 if it has had none.
func (t *Table) NewestTimestamp(series int) int64 { return t.newest[series] }

// FindLastTimestamp returns an upper bound on the timestamps in the table, or the least int64.
func (t *Table) FindLastTimestamp() int64 { return slices.Max(t.newest) }

func (t *Table) findBlock(index int64) *block {
	if t.recent != nil && t.recent.index == index {
		return t.recent
	}
	position, isFound := slices.BinarySearchFunc(t.blocks, index, func(b *block, index int64) int { return cmp.Compare(b.index, index) })
	if !isFound {
		t.blocks = slices.Insert(t.blocks, position, &block{index: index})
		t.sizeBytes += int(unsafe.Sizeof(block{}))
	}
	t.recent = t.blocks[position]
	return t.recent
}

// SetReading adds or overwrites a reading. It may precede Start.
func (t *Table) SetReading(series int, timestamp int64, kind row.Kind, valueBits uint64) {
	if kind == row.KindString {
		valueBits = 0
	}
	mayOverwrite := timestamp <= t.newest[series]
	if timestamp < t.start {
		t.addToPrefixes(series, timestamp, row.Value{Kind: kind, Bits: valueBits}, mayOverwrite)
		return
	}
	if t.isOverflowed || !mayOverwrite && kind == row.KindString {
		return
	}
	t.newest[series] = max(t.newest[series], timestamp)
	owner := t.findBlock(timestamp >> t.cellShift >> blockShift)
	cellIndex := int(timestamp>>t.cellShift) & (blockCellCount - 1)
	added := reading{key: uint64(timestamp&(1<<t.cellShift-1))<<24 | uint64(series)<<8 | uint64(kind), bits: valueBits}
	if mayOverwrite && t.overwriteReading(owner, cellIndex, added) {
		return
	}
	cell := &owner.cells[cellIndex]
	if len(*cell) == cap(*cell) {
		t.growCell(cell)
	}
	*cell = append(*cell, added)
	for _, node := range listAncestors(cellIndex) {
		if partial := owner.partials[node]; partial != nil {
			partial[t.groups[series]].Add(timestamp, added.value())
		}
	}
}

// listAncestors returns the node of a cell and those above it.
func listAncestors(cellIndex int) [3]int {
	return [3]int{firstLeaf + cellIndex, 1 + cellIndex>>fanOutShift, 0}
}

func (t *Table) growCell(cell *[]reading) {
	capacity := max(t.cellCapacity, len(*cell)+len(*cell)/4)
	t.isOverflowed = capacity > maxCellOverflow*t.cellCapacity
	t.sizeBytes += (capacity - cap(*cell)) * readingBytes
	*cell = append(make([]reading, 0, capacity), *cell...)
}

// overwriteReading reports whether the cell had a reading of the same series and timestamp.
func (t *Table) overwriteReading(owner *block, cellIndex int, added reading) bool {
	cell := owner.cells[cellIndex]
	index := slices.IndexFunc(cell, func(stored reading) bool { return stored.key>>8 == added.key>>8 })
	if index < 0 || cell[index] == added {
		return index >= 0
	}
	cell[index] = added
	group := t.groups[added.series()]
	for _, node := range listAncestors(cellIndex) {
		if partial := owner.partials[node]; partial != nil {
			partial[group] = rollup.Summary{}
			t.summarizeGroup(&partial[group], owner, node, group)
		}
	}
	return true
}

// summarizeGroup adds one group's readings under node to dst, without the node's own partial.
func (t *Table) summarizeGroup(dst *rollup.Summary, owner *block, node int, group uint16) {
	if node >= firstLeaf {
		origin := t.locateNode(owner, node).Min
		for _, stored := range owner.cells[node-firstLeaf] {
			if t.groups[stored.series()] == group {
				dst.Add(origin+stored.offset(), stored.value())
			}
		}
		return
	}
	for child := node*fanOut + 1; child <= (node+1)*fanOut; child++ {
		if partial := owner.partials[child]; partial != nil {
			dst.Merge(&partial[group])
		} else {
			t.summarizeGroup(dst, owner, child, group)
		}
	}
}

// listCells returns the index of the first cell under node, and their number.
func listCells(node int) (first, count int) {
	switch {
	case node >= firstLeaf:
		return node - firstLeaf, 1
	case node > 0:
		return (node - 1) * fanOut, fanOut
	default:
		return 0, blockCellCount
	}
}

func (t *Table) locateNode(owner *block, node int) row.TimeRange {
	first, count := listCells(node)
	start := (owner.index<<blockShift + int64(first)) << t.cellShift
	return row.TimeRange{Min: start, Max: start + (int64(count)<<t.cellShift - 1)}
}

// Summarize adds the readings within times, which must not start before Start, to the summary of each group in dst.
func (t *Table) Summarize(dst []rollup.Summary, times row.TimeRange) {
	for _, current := range t.blocks {
		t.summarizeNode(dst, current, 0, times)
	}
}

func (t *Table) summarizeNode(dst []rollup.Summary, owner *block, node int, times row.TimeRange) {
	bounds := t.locateNode(owner, node)
	if !bounds.Overlaps(times) {
		return
	}
	if bounds.Min < times.Min || bounds.Max > times.Max || !t.preparePartial(owner, node) {
		t.summarizeChildren(dst, owner, node, times)
		return
	}
	for group := range dst {
		dst[group].Merge(&owner.partials[node][group])
	}
}

// preparePartial reports whether the node has a partial. It computes one if the node has enough readings.
func (t *Table) preparePartial(owner *block, node int) bool {
	if owner.partials[node] != nil {
		return true
	}
	first, count := listCells(node)
	readingCount := 0
	for _, cell := range owner.cells[first : first+count] {
		readingCount += len(cell)
	}
	if readingCount < minPartialReadings*t.groupCount {
		return false
	}
	partial := make([]rollup.Summary, t.groupCount)
	t.summarizeChildren(partial, owner, node, row.AllTime)
	owner.partials[node] = partial
	t.sizeBytes += t.groupCount * summaryBytes
	return true
}

func (t *Table) summarizeChildren(dst []rollup.Summary, owner *block, node int, times row.TimeRange) {
	if node < firstLeaf {
		for child := node*fanOut + 1; child <= (node+1)*fanOut; child++ {
			t.summarizeNode(dst, owner, child, times)
		}
		return
	}
	origin := t.locateNode(owner, node).Min
	for _, stored := range owner.cells[node-firstLeaf] {
		if timestamp := origin + stored.offset(); times.Contains(timestamp) {
			dst[t.groups[stored.series()]].Add(timestamp, stored.value())
		}
	}
}

// DropBefore raises Start to the start of the cell of timestamp, unless it is later. The prefixes take the readings.
func (t *Table) DropBefore(timestamp int64) {
	start := timestamp >> t.cellShift << t.cellShift
	if start <= t.start {
		return
	}
	t.start = start
	for len(t.blocks) > 0 && t.locateNode(t.blocks[0], 0).Min < start {
		oldest := t.blocks[0]
		for node := range nodeCount {
			if bounds := t.locateNode(oldest, node); bounds.Min < start {
				t.dropNode(oldest, node, bounds.Min)
			}
		}
		if t.locateNode(oldest, 0).Max >= start {
			return
		}
		t.blocks = slices.Delete(t.blocks, 0, 1)
		t.recent = nil
		t.sizeBytes -= int(unsafe.Sizeof(block{}))
	}
}

func (t *Table) dropNode(owner *block, node int, origin int64) {
	t.sizeBytes -= len(owner.partials[node]) * summaryBytes
	owner.partials[node] = nil
	if node < firstLeaf {
		return
	}
	cell := &owner.cells[node-firstLeaf]
	for index := 0; index < len(*cell) && len(t.prefixes) > 0; index++ {
		stored := (*cell)[index]
		t.addToPrefixes(int(stored.series()), origin+stored.offset(), stored.value(), false)
	}
	t.sizeBytes -= cap(*cell) * readingBytes
	*cell = nil
}
