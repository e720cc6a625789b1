package columnar

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// measureBlock returns the size of a block: textBytesPerCell for each value, plus the length of each string.
func measureBlock(block *segment.Block) (sizeBytes int) {
	for i := range block.Columns {
		column := &block.Columns[i]
		sizeBytes += textBytesPerCell*column.Len() + column.Encoded.MeasureText() + column.Values.SumTextLengths(0, column.Values.Len())
	}
	return sizeBytes
}

// rowSizes holds the size of each row of a block, as measureBlock counts it. A mean would not bound a merged block: if each
// input starts with its large rows, one output block takes all of them, and each level of merges multiplies its size.
type rowSizes struct {
	// offsets has the total size of the rows before each row, and then that of all rows. It is empty until measureRows.
	offsets   []int
	listSizes []int // By timestamp list: what each of its rows has of the columns that list only their absent rows.
}

// measureRows sets offsets. Its cost follows the number of rows, listed positions and decoded strings, not that of the values.
func (s *rowSizes) measureRows(block *segment.Block) {
	s.reset(block)
	s.addColumns(block)
	s.sumOffsets(block)
}

func (s *rowSizes) reset(block *segment.Block) {
	s.offsets = slices.Grow(s.offsets[:0], len(block.Timestamps)+1)[:len(block.Timestamps)+1]
	s.listSizes = slices.Grow(s.listSizes[:0], block.CountLists())[:block.CountLists()]
	clear(s.offsets)
	clear(s.listSizes)
}

// addColumns counts the loaded columns of block.
func (s *rowSizes) addColumns(block *segment.Block) {
	sizes := s.offsets[1:]
	for i := range block.Columns {
		column := &block.Columns[i]
		list, presence := block.LocateValues(column)
		rows := block.ListRows(list)
		// The strings of an encoded column are all equal.
		valueBytes := textBytesPerCell + column.Encoded.MeasureText()/max(1, column.Encoded.Count)
		if !presence.ListsPresent {
			s.listSizes[list] += valueBytes
			valueBytes = -valueBytes
		}
		for _, position := range presence.Listed {
			sizes[rows[position]] += valueBytes
		}
		if len(column.Values.Text) == 0 {
			continue
		}
		position, absent := -1, presence.Listed
		for index, kind := range column.Values.Kinds {
			if presence.ListsPresent {
				position = int(presence.Listed[index])
			} else {
				for position++; len(absent) > 0 && int(absent[0]) == position; absent = absent[1:] {
					position++
				}
			}
			if kind == row.KindString {
				sizes[rows[position]] += len(column.Values.Value(index).Text)
			}
		}
	}
}

// sumOffsets follows the last addColumns.
func (s *rowSizes) sumOffsets(block *segment.Block) {
	sizes := s.offsets[1:]
	for list, sizeBytes := range s.listSizes {
		for _, position := range block.ListRows(list) {
			sizes[position] += sizeBytes
		}
	}
	for index := range sizes {
		sizes[index] += s.offsets[index]
	}
}
