package codec

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

// The header of a presence set is a varint: a count of listed rows, shifted left
// by presenceModeBits, plus a mode.
const (
	presenceListsAbsent  = iota // The listed rows are absent; with no rows, the set is full.
	presenceListsPresent        // The listed rows are present.
	presenceBitmap              // One bit per row.

	presenceModeBits = 2
	maxPresenceRows  = 1 << 16
)

// Bitmap is a set of rows. Row r is bit r%64 of element r/64, and the bits after the last row are 0.
type Bitmap []uint64

// MakeBitmap returns, in the memory of dst, the set of the ascending positions, which are less than rowCount.
func MakeBitmap(dst Bitmap, positions []uint16, rowCount int) Bitmap {
	dst, _ = extendSlice(dst[:0], (rowCount+63)/64)
	clear(dst)
	var word uint64 // Accumulating in a register avoids a chain of loads and stores.
	var previous uint16
	for _, position := range positions {
		if position^previous >= 64 {
			word = 0
		}
		word |= 1 << (position % 64)
		previous = position
		dst[position/64] = word
	}
	return dst
}

// invert stores the other rows, of rowCount, in dst, which may be b.
func (b Bitmap) invert(dst Bitmap, rowCount int) Bitmap {
	for index, word := range b {
		dst[index] = ^word
	}
	if rowCount%64 != 0 {
		dst[len(b)-1] &= 1<<(rowCount%64) - 1
	}
	return dst
}

// AppendPositions appends the rows of the set, of which there are at most maxCount, to dst.
func (b Bitmap) AppendPositions(dst []uint16, maxCount int) []uint16 {
	positions, added := extendSlice(dst, maxCount+positionPadding)
	return positions[:len(dst)+b.listRows(added)]
}

// listRows stores the rows of the set in positions, which has positionPadding further elements, and returns their number.
func (b Bitmap) listRows(positions []uint16) (count int) {
	count = kernels.listPositions(positions, b)
	fatal.CheckBound("listPositions", count+positionPadding, cap(positions))
	return count
}

// ExtractRows returns, in the memory of dst, the set of the indexes that the rows of b have among those of its superset.
func (b Bitmap) ExtractRows(dst, superset Bitmap) Bitmap {
	dst, _ = extendSlice(dst[:0], len(b)+1)
	return dst[:(kernels.extractBits(dst, b, superset[:len(b)])+63)/64]
}

// AppendPresence appends the encoding of the presentCount rows in present, out of rowCount, to dst. The full set takes one byte.
func (e *Encoder) AppendPresence(dst []byte, present Bitmap, presentCount, rowCount int) []byte {
	if presentCount == rowCount {
		return append(dst, presenceListsAbsent)
	}
	e.arena.reset()
	// A list holds, for each listed row, the number of unlisted rows since the previous one.
	mode := presenceListsPresent
	listed := present
	listedCount := presentCount
	if 2*presentCount > rowCount {
		mode = presenceListsAbsent
		listed = present.invert(e.arena.words.allocate(len(present)), rowCount)
		listedCount = rowCount - presentCount
	}
	positions := e.arena.positions.allocate(1 + rowCount + positionPadding)
	positions[0] = math.MaxUint16
	listed.listRows(positions[1:])
	gaps := e.arena.words.allocate(listedCount + vectorLanes)[:listedCount]
	kernels.listGaps(gaps, positions)
	start := len(dst)
	bitmapBytes := (rowCount + 7) / 8
	dst = e.appendIntegers(appendCount(dst, listedCount<<presenceModeBits|mode), gaps, 1)
	if len(dst)-start <= bitmapBytes {
		return dst
	}
	dst = append(dst[:start], presenceBitmap)
	for _, word := range present {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return dst[:start+1+bitmapBytes]
}

// Presence is a decoded presence set in the form in which it is stored.
type Presence struct {
	Listed []uint16 // Ascending.
	// ListsPresent means that Listed holds the rows of the set. Otherwise it holds the other rows, so the zero value is the full set.
	ListsPresent bool
}

// CountRows returns the number of rows in the set, out of rowCount.
func (p Presence) CountRows(rowCount int) int {
	if p.ListsPresent {
		return len(p.Listed)
	}
	return rowCount - len(p.Listed)
}

// AppendPositions appends the rows of the set, out of rowCount, to dst.
func (d *Decoder) AppendPositions(dst []uint16, set Presence, rowCount int) []uint16 {
	if set.ListsPresent {
		return append(dst, set.Listed...)
	}
	d.arena.reset()
	absent := MakeBitmap(d.arena.words.allocate((rowCount+63)/64), set.Listed, rowCount)
	return absent.invert(absent, rowCount).AppendPositions(dst, rowCount-len(set.Listed))
}

// DecodePresence decodes the presence set at the start of src, and returns its length in bytes. It appends the listed rows to *buffer.
func (d *Decoder) DecodePresence(buffer *[]uint16, src []byte, rowCount int) (set Presence, consumed int, err error) {
	if rowCount < 0 || rowCount > maxPresenceRows {
		return set, 0, fmt.Errorf("%w: rowCount %d is outside [0, %d]", ErrMalformed, rowCount, maxPresenceRows)
	}
	d.arena.reset()
	d.loadInput(src[:min(len(src), 1+(rowCount+7)/8)]) // No set is longer than its bitmap.
	header := d.readCount(rowCount<<presenceModeBits | presenceBitmap)
	var extended []uint16
	mode := header & (1<<presenceModeBits - 1)
	switch mode {
	case presenceListsAbsent, presenceListsPresent:
		extended = d.readPresenceList(*buffer, header>>presenceModeBits, rowCount)
	case presenceBitmap:
		extended = d.readPresenceBitmap(*buffer, rowCount)
	default:
		d.recordError("unknown presence mode %d", mode)
	}
	if d.err != nil {
		return set, 0, d.err
	}
	set, *buffer = Presence{Listed: extended[len(*buffer):], ListsPresent: mode != presenceListsAbsent}, extended
	return set, d.offset, nil
}

func (d *Decoder) readPresenceList(dst []uint16, count, rowCount int) []uint16 {
	gaps := d.arena.words.allocate(count)
	d.readIntegers(gaps, 1)
	positions, listed := extendSlice(dst, count+positionPadding)
	if total, union := kernels.accumulateGaps(listed, gaps); union >= maxPresenceRows || total > uint64(rowCount) {
		d.recordError("%d gaps exceed rowCount %d", count, rowCount)
	}
	return positions[:len(dst)+count]
}

func (d *Decoder) readPresenceBitmap(dst []uint16, rowCount int) []uint16 {
	encoded := d.readBytes(uint64(rowCount+7) / 8)
	if len(encoded) == 0 {
		return dst
	}
	if encoded[len(encoded)-1]>>((rowCount-1)%8) > 1 {
		d.recordError("a position exceeds rowCount %d", rowCount)
		return dst
	}
	present := Bitmap(d.arena.words.allocate((rowCount + 63) / 64))
	for index := range present {
		present[index] = loadBits(encoded, 64*uint64(index))
	}
	present[len(present)-1] &= math.MaxUint64 >> (-rowCount & 63)
	return present.AppendPositions(dst, rowCount)
}
