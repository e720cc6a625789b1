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
	mode := presenceListsPresent
	gaps := e.arena.words.allocate(min(len(positions), rowCount-len(positions)) + 1)
	if 2*len(positions) <= rowCount {
		gaps = listPresentGaps(gaps, positions)
	} else {
		mode, gaps = presenceListsAbsent, listAbsentGaps(gaps, positions)
	}
	start := len(dst)
	bitmapBytes := (rowCount + 7) / 8
	dst = e.appendIntegers(appendCount(dst, len(gaps)<<presenceModeBits|mode), gaps, 1)
	if len(dst)-start <= bitmapBytes {
		return dst
	}
	dst, bitmap := extendSlice(append(dst[:start], presenceBitmap), bitmapBytes)
	clear(bitmap)
	var word, previous uint16 // Accumulating in a register avoids a chain of loads and stores.
	for _, position := range positions {
		if position^previous >= 8 {
			word = 0
		}
		word |= 1 << (position % 8)
		previous = position
		bitmap[position/8] = byte(word)
	}
	return dst
}

func listPresentGaps(gaps []uint64, positions []uint16) []uint64 {
	gaps = gaps[:len(positions)]
	next := uint64(0)
	for index, position := range positions {
		gaps[index], next = uint64(position)-next, uint64(position)+1
	}
	return gaps
}

// listAbsentGaps needs one more element in gaps than rows are absent. Its loops have no unpredictable branch.
func listAbsentGaps(gaps []uint64, positions []uint16) []uint64 {
	// Element n becomes the number of present rows before absent row n, or stays 0 if that repeats element n-1.
	clear(gaps)
	for index, position := range positions {
		gaps[int(position)-index] = uint64(index + 1)
	}
	var previous uint64
	for index, presentCount := range gaps {
		presentCount = max(presentCount, previous)
		gaps[index], previous = presentCount-previous, presentCount
	}
	return gaps[:len(gaps)-1]
}

// DecodePresence appends the positions of the presence set at the start of src
// to dst, and returns the set's length in bytes. After an error it returns dst unchanged.
func (d *Decoder) DecodePresence(dst []uint16, src []byte, rowCount int) (positions []uint16, consumed int, err error) {
	if rowCount < 0 || rowCount > maxPresenceRows {
		return dst, 0, fmt.Errorf("%w: rowCount %d is outside [0, %d]", ErrMalformed, rowCount, maxPresenceRows)
	}
	if len(src) > 0 && src[0] == presenceListsAbsent {
		return append(dst, ascendingPositions[:rowCount]...), 1, nil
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
	var total, union uint64
	for _, gap := range gaps {
		total = total + gap + 1
		union |= gap
	}
	if union >= maxPresenceRows || total > uint64(rowCount) {
		d.recordError("%d gaps exceed rowCount %d", count, rowCount)
		return dst
	}
	if mode == presenceListsPresent {
		positions, added := extendSlice(dst, count)
		expandPresentGaps(added, gaps)
		return positions
	}
	positions, added := extendSlice(dst, rowCount-count+1)
	expandAbsentGaps(added, gaps)
	return positions[:len(positions)-1]
}

func expandPresentGaps(positions []uint16, gaps []uint64) {
	positions = positions[:len(gaps)]
	position := ^uint16(0)
	for index, gap := range gaps {
		position += uint16(gap) + 1
		positions[index] = position
	}
}

// expandAbsentGaps inverts listAbsentGaps. positions has one spare element.
func expandAbsentGaps(positions []uint16, gaps []uint64) {
	// Element n becomes the number of absent rows before present row n, or stays 0 if that repeats element n-1.
	clear(positions)
	var presentCount uint64
	for index, gap := range gaps {
		presentCount += gap
		positions[presentCount] = uint16(index + 1)
	}
	var absentCount uint32
	for index, mark := range positions {
		absentCount = max(absentCount, uint32(mark))
		positions[index] = uint16(uint32(index) + absentCount)
	}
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

var ascendingPositions = func() (positions [maxPresenceRows]uint16) {
	for index := range positions {
		positions[index] = uint16(index)
	}
	return positions
}()
