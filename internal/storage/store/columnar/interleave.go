package columnar

import (
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// rowWord is the word of a codec.Bitmap that has the given index. An input has rows in few words of an output block,
// so a set of its rows is an ascending list of these.
type rowWord struct{ bits, index uint64 }

// appendRowWords appends the set of the ascending rows, each less firstRow, to dst.
func appendRowWords(dst []rowWord, rows []uint16, firstRow int) []rowWord {
	if len(rows) == 0 {
		return dst
	}
	word := rowWord{index: uint64(rows[0]-uint16(firstRow)) / 64}
	for _, position := range rows {
		position -= uint16(firstRow)
		if index := uint64(position / 64); index != word.index {
			dst, word = append(dst, word), rowWord{index: index}
		}
		word.bits |= 1 << (position % 64)
	}
	return append(dst, word)
}

// interleaver merges the values of one field from several inputs. It stores each value at the rank of its row among
// the rows of all inputs, so the result has no gaps to close.
type interleaver struct {
	union [segment.MaxBlockRows / 64]uint64
	ranks [segment.MaxBlockRows / 64]uint16 // By word of union: the number of rows in the earlier words.
	kinds [segment.MaxBlockRows + 64]row.Kind
	bits  [segment.MaxBlockRows + 64]uint64

	wordCount int
}

// reset starts a field in a block of rowCount rows.
func (v *interleaver) reset(rowCount int) {
	v.wordCount = (rowCount + 63) / 64
	clear(v.union[:v.wordCount])
}

// addRows adds the rows of an input to the union.
func (v *interleaver) addRows(rows []rowWord) {
	for _, word := range rows {
		v.union[word.index%uint64(len(v.union))] |= word.bits
	}
}

// finishRows returns the union, and the values that depositValues fills.
func (v *interleaver) finishRows() (codec.Bitmap, codec.Column) {
	count := 0
	for index, word := range v.union[:v.wordCount] {
		v.ranks[index] = uint16(count)
		count += bits.OnesCount64(word)
	}
	return v.union[:v.wordCount], codec.Column{Kinds: v.kinds[:count], Bits: v.bits[:count]}
}

// depositValues stores one value for each of rows, which addRows has had, over those of earlier calls.
func (v *interleaver) depositValues(rows []rowWord, kinds []row.Kind, values []uint64) {
	if hasCellKernels {
		depositCells(v, rows, kinds, values)
		return
	}
	for _, word := range rows {
		union := v.union[word.index]
		others := union &^ word.bits
		for rest := word.bits; rest != 0; {
			// A run extends from the lowest row that is left to the next row that only other inputs have.
			below := (rest - 1) &^ rest
			others &^= below
			run := rest & ((others - 1) &^ others)
			rank, count := int(v.ranks[word.index])+bits.OnesCount64(union&below), bits.OnesCount64(run)
			if count == 1 {
				v.kinds[rank], v.bits[rank] = kinds[0], values[0]
			} else {
				copy(v.kinds[rank:], kinds[:count])
				copy(v.bits[rank:], values[:count])
			}
			kinds, values, rest = kinds[count:], values[count:], rest&^run
		}
	}
}
