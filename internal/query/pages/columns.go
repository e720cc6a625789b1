package pages

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// viewBytes returns the memory of elements.
func viewBytes[Element int64 | uint64 | row.Kind](elements []Element) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), len(elements)*int(unsafe.Sizeof(Element(0))))
}

// convertByteOrder converts between native and little-endian words, in place.
func convertByteOrder(words []byte) {
	for offset := 0; cpu.IsBigEndian && offset < len(words); offset += 8 {
		slices.Reverse(words[offset : offset+8])
	}
}

// appendWords appends little-endian words. A fixed width costs more bytes than varints, and a tenth of their time.
func appendWords[Word int64 | uint64](dst []byte, words []Word) []byte {
	dst = append(dst, viewBytes(words)...)
	convertByteOrder(dst[len(dst)-8*len(words):])
	return dst
}

// areNumbers reports whether every kind is below row.KindString. It tests eight at a time.
func areNumbers(kinds []byte) bool {
	const ones = 0x01010101_01010101
	var flags uint64
	for ; len(kinds) >= 8; kinds = kinds[8:] {
		word := binary.LittleEndian.Uint64(kinds)
		flags |= word | (word + (0x80-uint64(row.KindString))*ones)
	}
	return flags&(0x80*ones) == 0 && (len(kinds) == 0 || slices.Max(kinds) < byte(row.KindString))
}

// decodeWords returns count words in dst's memory, or none if the input is too short.
func decodeWords[Word int64 | uint64](dst []Word, decoder *wire.Decoder, count int) []Word {
	encoded := decoder.FixedBytes(8 * count)
	dst = slices.Grow(dst[:0], len(encoded)/8)[:len(encoded)/8]
	copy(viewBytes(dst), encoded)
	convertByteOrder(viewBytes(dst))
	return dst
}

// appendColumn appends the kinds of the values [start, end), their bits, and then the text of each string.
func appendColumn(dst []byte, values *codec.Column, start, end int, packing wordPacking) []byte {
	kinds := viewBytes(values.Kinds[start:end])
	dst = appendPacked(append(dst, kinds...), values.Bits[start:end], packing)
	hasStrings := !areNumbers(kinds)
	for index := start; index < end && hasStrings; index++ {
		if values.Kinds[index] == row.KindString {
			dst = wire.AppendBytes(dst, values.Value(index).Text)
		}
	}
	return dst
}

// decodeColumn replaces the contents of dst with count values.
func decodeColumn(dst *codec.Column, decoder *wire.Decoder, count int, packing wordPacking) {
	dst.Reset()
	kinds := decoder.FixedBytes(count)
	dst.Bits = decodePacked(dst.Bits, decoder, count, packing)
	if decoder.Err() != nil {
		return
	}
	dst.Kinds = slices.Grow(dst.Kinds, count)[:count]
	copy(viewBytes(dst.Kinds), kinds)
	if areNumbers(kinds) {
		return
	}
	for index, encoded := range kinds {
		if kind := row.Kind(encoded); kind == row.KindString {
			dst.Bits[index] = dst.AppendText(decoder.Bytes())
		} else if kind > row.KindString {
			decoder.Fail()
		}
	}
}
