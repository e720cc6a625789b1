package codec

import (
	"bytes"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// minCompressedTextBytes is the total length of distinct strings from which Compact tries zstd.
const minCompressedTextBytes = 128

// appendStrings appends a column of strings as a dictionary in order of first use.
func (e *Encoder) appendStrings(dst []byte, column *Column) []byte {
	if text := column.resolveText(column.Bits[0]); len(text) < minCompressedTextBytes && isConstantString(column, text) {
		return append(appendCount(append(dst, layoutConstantString), len(text)), text...)
	}
	entries, references := e.buildStringDictionary(column)
	start := len(dst)
	lengths := e.arena.words.allocate(len(entries))
	for index, entry := range entries {
		lengths[index] = uint64(uint32(entry))
	}
	dst = e.appendIntegers(appendCount(append(dst, layoutStrings), len(entries)), lengths, 0)
	dst = e.appendIntegers(dst, references, 0)
	textStart := len(dst)
	for _, entry := range entries {
		dst = append(dst, column.resolveText(entry)...)
	}
	textEnd := len(dst)
	if length := textEnd - textStart; e.Effort == Compact && length >= minCompressedTextBytes && length <= maxCompressedBytes {
		dst = keepShorter(e.appendCompressed(dst, dst[textStart:]), textStart, textEnd)
		if len(dst) < textEnd {
			dst[start] = layoutCompressedStrings
		}
	}
	return dst
}

func isConstantString(column *Column, text []byte) bool {
	if isConstant(column.Bits) {
		return true
	}
	for _, bits := range column.Bits {
		if !bytes.Equal(column.resolveText(bits), text) {
			return false
		}
	}
	return true
}

// buildStringDictionary returns the Bits of the distinct strings, and for each value
// a reference: 0 for the next unused entry, otherwise an entry's index plus one.
func (e *Encoder) buildStringDictionary(column *Column) (entries, references []uint64) {
	slots := e.resetHashSlots(column.Len())
	entries, references = e.arena.words.allocate(column.Len())[:0], e.arena.words.allocate(column.Len())
	var previousText []byte
	var previousReference uint16
	for index, bits := range column.Bits {
		text := column.resolveText(bits)
		if index > 0 && bytes.Equal(text, previousText) {
			references[index] = uint64(previousReference)
			continue
		}
		slot := findSlot(slots, xxh3.Hash(text), func(entryIndex int) bool {
			return bytes.Equal(column.resolveText(entries[entryIndex]), text)
		})
		references[index] = uint64(*slot)
		if *slot == 0 {
			entries = append(entries, bits)
			*slot = uint16(len(entries))
		}
		previousText, previousReference = text, *slot
	}
	return entries, references
}

func (d *Decoder) readStrings(column *Column, layout byte) {
	fillKinds(column.Kinds, row.KindString)
	if layout == layoutConstantString {
		clear(column.Bits)
		kernels.addOffset(column.Bits, column.AppendText(d.readBytes(d.readUnsigned())))
		return
	}
	entries := d.arena.words.allocate(d.readCount(column.Len()))
	d.readIntegers(entries, 0)
	d.readIntegers(column.Bits, 0)
	textEnd := uint64(len(column.Text))
	for index, length := range entries {
		if length > math.MaxUint32-textEnd {
			d.recordError("string of %d bytes at offset %d exceeds 4 GiB", length, textEnd)
			return
		}
		entries[index] = textEnd<<32 | length
		textEnd += length
	}
	textLength := textEnd - uint64(len(column.Text))
	if layout == layoutCompressedStrings {
		d.readCompressedText(column, textLength)
	} else {
		column.Text = append(column.Text, d.readBytes(textLength)...)
	}
	var usedCount uint64
	for index, reference := range column.Bits {
		if reference == 0 {
			usedCount++
			reference = usedCount
		}
		if reference > uint64(len(entries)) {
			d.recordError("reference %d exceeds the dictionary of %d strings", reference, len(entries))
			return
		}
		column.Bits[index] = entries[reference-1]
	}
}

func (d *Decoder) readCompressedText(column *Column, length uint64) {
	if d.err != nil || length > maxCompressedBytes {
		d.recordError("compressed text of %d bytes exceeds %d", length, maxCompressedBytes)
		return
	}
	column.Text = slices.Grow(column.Text, int(length))
	start := len(column.Text)
	text := d.readCompressed(column.Text[start : start : start+int(length)])
	if len(text) != int(length) {
		d.recordError("compressed text has %d bytes, expected %d", len(text), length)
	}
	column.Text = append(column.Text, text...)
}
