package columnar

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// excessValues holds the values of a block under construction whose fields have no column in it. A value takes 19 bytes, and a field none.
type excessValues struct {
	keys      []uint64 // The field in the upper half, and the index into positions and values in the lower.
	positions []uint16
	values    codec.Column

	// Scratch memory.
	column     segment.Column
	present    codec.Bitmap
	timestamps []int64
}

func (e *excessValues) isEmpty() bool { return len(e.keys) == 0 }

func (e *excessValues) sumCapacity() int {
	return 8*cap(e.keys) + 2*cap(e.positions) + 9*cap(e.values.Bits) + cap(e.values.Text)
}

// addValue requires that the positions of a field do not descend. It overwrites an earlier value at the same position.
func (e *excessValues) addValue(field row.FieldIndex, position uint16, value row.Value) {
	e.keys = append(e.keys, uint64(field)<<32|uint64(len(e.keys)))
	e.positions = append(e.positions, position)
	e.values.Append(value)
}

func (e *excessValues) addColumn(column *segment.Column) {
	for index, position := range column.Positions() {
		e.addValue(column.Field, position, column.Values.Value(index))
	}
}

func (e *excessValues) reset() {
	e.keys, e.positions = e.keys[:0], e.positions[:0]
	e.values.Reset()
}

func resetColumn(column *segment.Column, field row.FieldIndex) {
	column.Field, column.Sparse = field, column.Sparse[:0]
	column.Values.Reset()
}

// fillColumn replaces the contents of dst with the values of the leading keys that have field, and returns the number of those keys.
func (e *excessValues) fillColumn(dst *segment.Column, field row.FieldIndex, keys []uint64) (count int) {
	resetColumn(dst, field)
	for ; count < len(keys) && row.FieldIndex(keys[count]>>32) == field; count++ {
		index := int(uint32(keys[count]))
		value := e.values.Value(index)
		setValue(dst, int(e.positions[index]), &value)
	}
	return count
}

// writeBlock writes the values together with those of block, without the timestamps that have none, and empties e.
func (e *excessValues) writeBlock(writer *segment.Writer, block *segment.Block) {
	for i := range block.Columns {
		e.addColumn(&block.Columns[i])
	}
	var used segment.RowSet
	for _, position := range e.positions {
		used[position] = true
	}
	var newPositions [segment.MaxBlockRows]uint16
	e.timestamps = e.timestamps[:0]
	for position, timestamp := range block.Timestamps {
		if used[position] {
			newPositions[position], e.timestamps = uint16(len(e.timestamps)), append(e.timestamps, timestamp)
		}
	}
	for index, position := range e.positions {
		e.positions[index] = newPositions[position]
	}
	slices.Sort(e.keys)
	writer.BeginBlock(e.timestamps)
	for keys, column := e.keys, &e.column; len(keys) > 0; {
		keys = keys[e.fillColumn(column, row.FieldIndex(keys[0]>>32), keys):]
		e.present = codec.MakeBitmap(e.present, column.Positions(), len(e.timestamps))
		writer.WriteColumn(column.Field, &column.Values, e.present)
	}
	writer.EndBlock()
	e.reset()
}
