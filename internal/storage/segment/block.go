package segment

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// MaxBlockRows is the greatest number of timestamps in a block.
const MaxBlockRows = codec.MaxBlockValues

// MaxLoadedColumns is the number of a block's columns that background jobs load at a time. A Column takes the memory of 20 values,
// so the bound on a block's values does not bound its memory.
const MaxLoadedColumns = 2048

// AllPositions holds each index at that index. It must not be modified.
var AllPositions = func() (positions [MaxBlockRows]uint16) {
	for i := range positions {
		positions[i] = uint16(i)
	}
	return positions
}()

// Block holds decoded readings of one source. Its timestamps are the union of those of its fields.
type Block struct {
	Timestamps []int64  // Strictly ascending.
	Columns    []Column // Strictly ascending by Field. Those past the length keep their buffers for reuse.
	// NextColumns locates the stored columns that follow Columns. It is zero if there are none. See Reader.OpenColumns.
	NextColumns HeaderPosition

	// Only Reader.OpenColumns sets these.
	lists     [][]uint16 // The result of ListRows, if there are several lists.
	positions []uint16   // Holds lists, and the rows that each Column.presence lists.
}

// Column holds one field's values in a block.
type Column struct {
	Field  row.FieldIndex
	Values codec.Column
	// Sparse holds the ascending index into Block.Timestamps of each value. It is empty if the values
	// belong to the first Values.Len() timestamps.
	Sparse []uint16

	// Only Reader.OpenColumns sets these. Encoded stands for Values, which are then empty, and list and presence for Sparse.
	Encoded  EncodedValues
	list     int
	presence codec.Presence
}

// EncodedValues are the values of a column that are not decoded yet.
type EncodedValues struct {
	data  []byte
	Count int
}

// MeasureText returns the total length of the strings.
func (v EncodedValues) MeasureText() int {
	textBytes, _ := codec.MeasureText(v.data, v.Count)
	return textBytes
}

// RepeatsStringOf reports whether all values of v and of other are one string.
func (v EncodedValues) RepeatsStringOf(other EncodedValues) bool {
	return codec.IsRepeatedString(v.data) && bytes.Equal(v.data, other.data)
}

// Len returns the number of values, whether they are decoded or not.
func (c *Column) Len() int { return c.Values.Len() + c.Encoded.Count }

// Positions returns the index into Block.Timestamps of each value. The result must not be modified.
func (c *Column) Positions() []uint16 {
	if len(c.Sparse) > 0 {
		return c.Sparse
	}
	return AllPositions[:c.Len()]
}

// Prefetch starts to load the first encoded values of a column of Reader.OpenColumns into the processor's cache.
func (c *Column) Prefetch() {
	const maxBytes = 512
	prefetch.Slice(c.Encoded.data[:min(len(c.Encoded.data), maxBytes)])
}

// MakeSparse fills Sparse, so that the caller can extend or modify it.
func (c *Column) MakeSparse() {
	if len(c.Sparse) == 0 {
		c.Sparse = append(c.Sparse, AllPositions[:c.Values.Len()]...)
	}
}

// SelectTimestamps returns the timestamp of each value, given those of the block. The result is a prefix
// of blockTimestamps or is stored in *buffer.
func (c *Column) SelectTimestamps(blockTimestamps []int64, buffer *[]int64) []int64 {
	if len(c.Sparse) == 0 || len(c.Sparse) == len(blockTimestamps) {
		return blockTimestamps[:c.Values.Len()]
	}
	*buffer = gatherTimestamps(*buffer, blockTimestamps, c.Sparse)
	return *buffer
}

// gatherTimestamps returns the timestamps at positions, in the memory of dst.
func gatherTimestamps(dst, timestamps []int64, positions []uint16) []int64 {
	dst = slices.Grow(dst[:0], len(positions))[:len(positions)]
	for i, position := range positions {
		dst[i] = timestamps[position]
	}
	return dst
}

// RemoveRows removes the values at the positions [start, end), and reports whether there were any.
func (c *Column) RemoveRows(start, end int) bool {
	first, _ := slices.BinarySearch(c.Positions(), uint16(start))
	last, _ := slices.BinarySearch(c.Positions(), uint16(end))
	if first >= last {
		return false
	}
	c.MakeSparse()
	c.Sparse = slices.Delete(c.Sparse, first, last)
	c.Values.Kinds = slices.Delete(c.Values.Kinds, first, last)
	c.Values.Bits = slices.Delete(c.Values.Bits, first, last)
	return true
}

// FindRows returns the indexes [start, end) of the ascending timestamps that lie in times.
func FindRows(timestamps []int64, times row.TimeRange) (start, end int) {
	if len(timestamps) > 0 && timestamps[0] < times.Min {
		start, _ = slices.BinarySearch(timestamps, times.Min)
	}
	end = len(timestamps)
	if end > 0 && timestamps[end-1] > times.Max {
		end = start + sort.Search(end-start, func(i int) bool { return timestamps[start+i] > times.Max })
	}
	return start, end
}

// maxKeptTextBytes bounds a column's text buffer between blocks. Otherwise each column would keep the longest text that it has had.
const maxKeptTextBytes = 4 << 10

// Reset empties the block and keeps its buffers, except long text.
func (b *Block) Reset() {
	for i := range b.Columns {
		if values := &b.Columns[i].Values; cap(values.Text) > maxKeptTextBytes {
			values.Text = nil
		}
	}
	b.Timestamps, b.Columns, b.lists = b.Timestamps[:0], b.Columns[:0], b.lists[:0]
	b.NextColumns = HeaderPosition{}
}

// AddColumn appends an empty column. The result is valid until the next call.
func (b *Block) AddColumn(field row.FieldIndex) *Column {
	b.Columns = slices.Grow(b.Columns, 1)[:len(b.Columns)+1]
	column := &b.Columns[len(b.Columns)-1]
	column.Field = field
	column.Sparse = column.Sparse[:0]
	column.Values.Reset()
	column.Encoded = EncodedValues{}
	column.list, column.presence = 0, codec.Presence{}
	return column
}

// CountLists returns the number of timestamp lists. Only a result of Reader.OpenColumns can have several.
func (b *Block) CountLists() int { return max(1, len(b.lists)) }

// ListRows returns the index into Timestamps of each timestamp of a list. The result must not be modified.
func (b *Block) ListRows(list int) []uint16 {
	if len(b.lists) == 0 {
		return AllPositions[:len(b.Timestamps)]
	}
	return b.lists[list]
}

// LocateValues returns the list of one of the block's columns, and the elements of that list that have a value.
func (b *Block) LocateValues(column *Column) (list int, presence codec.Presence) {
	if len(b.lists) > 0 || len(column.presence.Listed) > 0 || column.Len() == len(b.Timestamps) {
		return column.list, column.presence
	}
	return 0, codec.Presence{Listed: column.Positions(), ListsPresent: true}
}

// FindColumn returns the column of field, or nil.
func (b *Block) FindColumn(field row.FieldIndex) *Column {
	index := sort.Search(len(b.Columns), func(i int) bool { return b.Columns[i].Field >= field })
	if index == len(b.Columns) || b.Columns[index].Field != field {
		return nil
	}
	return &b.Columns[index]
}

// SortColumns establishes the order of Columns.
func (b *Block) SortColumns() {
	for i := 1; i < len(b.Columns); i++ {
		if b.Columns[i-1].Field > b.Columns[i].Field {
			slices.SortFunc(b.Columns, func(left, right Column) int { return cmp.Compare(left.Field, right.Field) })
			return
		}
	}
}

// RemoveEmpty removes the columns and the timestamps that have no value.
func (b *Block) RemoveEmpty() {
	var used RowSet
	b.MarkUsedRows(&used)
	b.RemoveUnused(&used)
}

// RowSet is a set of indexes into Block.Timestamps.
type RowSet [MaxBlockRows]bool

// MarkUsedRows adds the rows that have a value to used.
func (b *Block) MarkUsedRows(used *RowSet) {
	for i := range b.Columns {
		for _, position := range b.Columns[i].Positions() {
			used[position] = true
		}
	}
}

// RemoveUnused removes the columns that have no value, and the timestamps outside used, which includes those of MarkUsedRows.
func (b *Block) RemoveUnused(used *RowSet) {
	columnCount := 0
	for i := range b.Columns {
		if b.Columns[i].Values.Len() > 0 {
			b.Columns[columnCount], b.Columns[i] = b.Columns[i], b.Columns[columnCount]
			columnCount++
		}
	}
	var newPositions [MaxBlockRows]uint16
	kept := b.Timestamps[:0]
	for position, timestamp := range b.Timestamps {
		if used[position] {
			newPositions[position], kept = uint16(len(kept)), append(kept, timestamp)
		}
	}
	b.Timestamps = kept
	b.Columns = b.Columns[:columnCount]
	for i := range b.Columns {
		for j, position := range b.Columns[i].Sparse {
			b.Columns[i].Sparse[j] = newPositions[position]
		}
	}
}

// CountValues returns the number of readings in the block.
func (b *Block) CountValues() (count int) {
	for i := range b.Columns {
		count += b.Columns[i].Values.Len()
	}
	return count
}

// SumCapacity returns the bytes of memory that the block's buffers hold.
func (b *Block) SumCapacity() (total int) {
	for _, column := range b.Columns[:cap(b.Columns)] {
		total += cap(column.Values.Kinds) + 8*cap(column.Values.Bits) + cap(column.Values.Text) + 2*cap(column.Sparse)
	}
	return total + int(unsafe.Sizeof(Column{}))*cap(b.Columns) + 8*cap(b.Timestamps) + 2*cap(b.positions)
}
