package segment

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxDeferredWords bounds the bitmaps that a block under construction holds. A block that needs more has one timestamp list.
const maxDeferredWords = 128 << 10

// pendingColumn is a column of a block under construction.
type pendingColumn struct {
	field      row.FieldIndex
	end        uint32 // The offset in columnSetBuilder.body after the column.
	rowsOffset uint32 // The index of its bitmap in columnSetBuilder.bitmaps. It is 0 if the column needs no further presence set.
	valueCount uint16
	list       uint8
}

// columnSetBuilder assembles a column set. It encodes values at once, and defers presence sets until the timestamp lists are known.
type columnSetBuilder struct {
	columns             []pendingColumn
	body                []byte
	rowCount, wordCount int
	// bitmaps is empty, or has the bitmap of all rows and then those of the sparse columns, each of wordCount words.
	bitmaps codec.Bitmap
	// hasFinalPresence means that body has a presence set that refers to all rows, so that the block must have one list.
	hasFinalPresence bool

	entries, head, spare []byte
	extracted            codec.Bitmap
}

func (b *columnSetBuilder) reset(rowCount int) {
	b.columns = b.columns[:0]
	b.body = b.body[:0]
	b.bitmaps = b.bitmaps[:0]
	b.rowCount, b.wordCount = rowCount, (rowCount+63)/64
	b.hasFinalPresence = false
}

// addColumn has the arguments of Writer.WriteColumn.
func (b *columnSetBuilder) addColumn(encoder *codec.Encoder, field row.FieldIndex, values *codec.Column, present codec.Bitmap) {
	rowsOffset := 0
	switch last := len(b.bitmaps) - b.wordCount; {
	case values.Len() == b.rowCount:
	case last > 0 && slices.Equal(present, b.bitmaps[last:]): // Fields that are sampled together have the same rows.
		rowsOffset = last
	case last >= maxDeferredWords:
		b.body = encoder.AppendPresence(b.body, present, values.Len(), b.rowCount)
		b.hasFinalPresence = true
	default:
		if last < 0 {
			b.bitmaps = fillBitmap(b.bitmaps, b.rowCount)
		}
		rowsOffset, b.bitmaps = len(b.bitmaps), append(b.bitmaps, present...)
	}
	b.body = encoder.AppendValues(b.body, values)
	b.columns = append(b.columns, pendingColumn{}) // It is filled in place, since a copy would wait for the stores of its fields.
	added := &b.columns[len(b.columns)-1]
	added.field, added.end, added.rowsOffset, added.valueCount = field, uint32(len(b.body)), uint32(rowsOffset), uint16(values.Len())
}

// canGroup reports whether the block has a sparse column, and the rows of all columns.
func (b *columnSetBuilder) canGroup() bool { return len(b.bitmaps) > 0 && !b.hasFinalPresence }

func (b *columnSetBuilder) locateRows(column *pendingColumn) codec.Bitmap {
	return b.bitmaps[column.rowsOffset:][:b.wordCount]
}

// finishColumns puts the deferred presence sets before their values, and encodes the entries. Without lists, the block has one.
func (b *columnSetBuilder) finishColumns(encoder *codec.Encoder, lists []*fieldGroup) {
	listBits := bits.Len(uint(max(1, len(lists)) - 1))
	entries, body := b.entries[:0], b.spare[:0]
	previous := &pendingColumn{}
	var presence []byte // Of previous.
	var nextField row.FieldIndex
	for index := range b.columns {
		column := &b.columns[index]
		rowCount := b.rowCount
		if len(lists) == 0 {
			column.list = 0
		} else {
			rowCount = lists[column.list].rowCount
		}
		isSparse := int(column.valueCount) < rowCount
		switch start := len(body); {
		case !isSparse || column.rowsOffset == 0:
			presence = nil
		case column.rowsOffset == previous.rowsOffset && column.list == previous.list:
			body = append(body, presence...)
		default:
			present := b.locateRows(column)
			if rowCount < b.rowCount {
				b.extracted = present.ExtractRows(b.extracted, lists[column.list].rows)
				present = b.extracted
			}
			body = encoder.AppendPresence(body, present, int(column.valueCount), rowCount)
			presence = body[start:]
		}
		if len(b.bitmaps) > 0 {
			body = append(body, b.body[previous.end:column.end]...)
		}
		lengthAndList := (uint64(len(presence))+uint64(column.end-previous.end))<<listBits | uint64(column.list)
		entries = binary.AppendUvarint(entries, lengthAndList<<entryFlagBits|toFlag(isSparse)*entrySparse|toFlag(column.field != nextField))
		if column.field != nextField {
			entries = binary.AppendUvarint(entries, uint64(column.field-nextField))
		}
		previous, nextField = column, column.field+1
	}
	b.entries = entries
	if len(b.bitmaps) > 0 {
		b.body, b.spare = body, b.body
	}
}

// writeTo writes a finished column set that has one list: its own encoded timestamps or, if those are empty, the extent of shared ones.
func (b *columnSetBuilder) writeTo(pages *pageWriter, timestamps []byte, shared Extent) (length int64) {
	var buffer [4 * binary.MaxVarintLen64]byte
	counts := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], uint64(b.rowCount)), uint64(len(timestamps)))
	if len(timestamps) == 0 {
		counts = binary.AppendUvarint(binary.AppendUvarint(counts, uint64(pages.offset-shared.Offset)), uint64(shared.Length))
	}
	b.encodeHeader(counts)
	b.head = append(b.head, timestamps...)
	return pages.write(b.head).Length + pages.write(b.body).Length
}

// writeListsTo writes a finished column set that has several lists.
func (b *columnSetBuilder) writeListsTo(pages *pageWriter, lists []*fieldGroup) (length int64) {
	var buffer [2 + 2*maxTimestampLists*binary.MaxVarintLen32]byte
	counts := append(buffer[:0], 0, byte(len(lists)))
	for _, list := range lists {
		counts = binary.AppendUvarint(binary.AppendUvarint(counts, uint64(list.rowCount)), uint64(len(list.timestamps)))
	}
	b.encodeHeader(counts)
	for _, list := range lists {
		b.head = append(b.head, list.timestamps...)
	}
	return pages.write(b.head).Length + pages.write(b.body).Length
}

func (b *columnSetBuilder) encodeHeader(counts []byte) {
	b.head = binary.AppendUvarint(b.head[:0], uint64(len(counts)+len(b.entries)))
	b.head = append(append(b.head, counts...), b.entries...)
}
