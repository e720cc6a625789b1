package codec

import (
	"fmt"
	"math/bits"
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

// AppendPresence appends the encoding of positions, which ascend strictly and
// are less than rowCount, to dst. The full set takes one byte.
func (e *Encoder) AppendPresence(dst []byte, positions []uint16, rowCount int) []byte {
	if len(positions) == rowCount {
		return append(dst, presenceListsAbsent)
	}
	e.arena.reset()
	// A list holds, for each listed row, the number of unlisted rows since the previous one.
	mode, next := presenceListsPresent, 0
	gaps := e.arena.words.allocate(min(len(positions), rowCount-len(positions)))[:0]
	if 2*len(positions) <= rowCount {
		for _, position := range positions {
			gaps, next = append(gaps, uint64(int(position)-next)), int(position)+1
		}
	} else {
		mode = presenceListsAbsent
		for index, position := range positions {
			for index+len(gaps) < int(position) {
				gaps, next = append(gaps, uint64(index-next)), index
			}
		}
		for len(gaps) < cap(gaps) {
			gaps, next = append(gaps, uint64(len(positions)-next)), len(positions)
		}
	}
	start, bitmapBytes := len(dst), (rowCount+7)/8
	dst = e.appendIntegers(appendCount(dst, len(gaps)<<presenceModeBits|mode), gaps, 1)
	if len(dst)-start <= bitmapBytes {
		return dst
	}
	dst, bitmap := extendSlice(append(dst[:start], presenceBitmap), bitmapBytes)
	clear(bitmap)
	for _, position := range positions {
		bitmap[position/8] |= 1 << (position % 8)
	}
	return dst
}

// DecodePresence appends the positions of the presence set at the start of src
// to dst, and returns the set's length in bytes. After an error it returns dst unchanged.
func (d *Decoder) DecodePresence(dst []uint16, src []byte, rowCount int) (positions []uint16, consumed int, err error) {
	if rowCount < 0 || rowCount > maxPresenceRows {
		return dst, 0, fmt.Errorf("%w: rowCount %d is outside [0, %d]", ErrMalformed, rowCount, maxPresenceRows)
	}
	if len(src) > 0 && src[0] == presenceListsAbsent {
		return appendSequence(dst, 0, rowCount), 1, nil
	}
	d.arena.reset()
	d.loadInput(src[:min(len(src), 1+(rowCount+7)/8)]) // No set is longer than its bitmap.
	header := d.readCount(rowCount<<presenceModeBits | presenceBitmap)
	switch mode := header & (1<<presenceModeBits - 1); mode {
	case presenceListsAbsent, presenceListsPresent:
		positions = d.readPresenceList(dst, header>>presenceModeBits, mode, rowCount)
	case presenceBitmap:
		positions = d.readPresenceBitmap(dst, rowCount)
	default:
		d.recordError("unknown presence mode %d", mode)
	}
	if d.err != nil {
		return dst, 0, d.err
	}
	return positions, d.offset, nil
}

func (d *Decoder) readPresenceList(dst []uint16, count, mode, rowCount int) []uint16 {
	gaps := d.arena.words.allocate(count)
	d.readIntegers(gaps, 1)
	next := 0
	for _, gap := range gaps {
		if gap >= uint64(rowCount-next) {
			d.recordError("gap %d after row %d exceeds rowCount %d", gap, next, rowCount)
			return dst
		}
		listed := next + int(gap)
		if mode == presenceListsPresent {
			dst = append(dst, uint16(listed))
		} else {
			dst = appendSequence(dst, next, listed)
		}
		next = listed + 1
	}
	if mode == presenceListsAbsent {
		return appendSequence(dst, next, rowCount)
	}
	return dst
}

func (d *Decoder) readPresenceBitmap(dst []uint16, rowCount int) []uint16 {
	for offset, remaining := range d.readBytes(uint64(rowCount+7) / 8) {
		for ; remaining != 0; remaining &= remaining - 1 {
			position := 8*offset + bits.TrailingZeros8(remaining)
			if position >= rowCount {
				d.recordError("position %d exceeds rowCount %d", position, rowCount)
				return dst
			}
			dst = append(dst, uint16(position))
		}
	}
	return dst
}

// appendSequence appends the positions [start, end).
func appendSequence(dst []uint16, start, end int) []uint16 {
	dst, added := extendSlice(dst, end-start)
	for index := range added {
		added[index] = uint16(start + index)
	}
	return dst
}
