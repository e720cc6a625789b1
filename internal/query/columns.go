package query

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// appendWords appends little-endian words. A fixed width costs more bytes than varints, and a tenth of their time.
func appendWords[Word int64 | uint64](dst []byte, words []Word) []byte {
	start := len(dst)
	dst = slices.Grow(dst, 8*len(words))[:start+8*len(words)]
	for index, word := range words {
		binary.LittleEndian.PutUint64(dst[start+8*index:], uint64(word))
	}
	return dst
}

// decodeWords returns count words in dst's memory, or none if the input is too short.
func decodeWords[Word int64 | uint64](dst []Word, decoder *wire.Decoder, count int) []Word {
	encoded := decoder.FixedBytes(8 * count)
	dst = slices.Grow(dst[:0], len(encoded)/8)[:len(encoded)/8]
	for index := range dst {
		dst[index] = Word(binary.LittleEndian.Uint64(encoded[8*index:]))
	}
	return dst
}

// appendColumn appends the kinds of the values [start, end), their bits, and then the text of each string.
func appendColumn(dst []byte, values *codec.Column, start, end int) []byte {
	kinds, offset := values.Kinds[start:end], len(dst)
	dst = slices.Grow(dst, len(kinds))[:offset+len(kinds)]
	hasStrings := false
	for index, kind := range kinds {
		dst[offset+index], hasStrings = byte(kind), hasStrings || kind == row.KindString
	}
	dst = appendWords(dst, values.Bits[start:end])
	for index := start; index < end && hasStrings; index++ {
		if values.Kinds[index] == row.KindString {
			dst = wire.AppendBytes(dst, values.Value(index).Text)
		}
	}
	return dst
}

// decodeColumn replaces the contents of dst with count values.
func decodeColumn(dst *codec.Column, decoder *wire.Decoder, count int) {
	dst.Reset()
	kinds := decoder.FixedBytes(count)
	if dst.Bits = decodeWords(dst.Bits, decoder, count); decoder.Err() != nil {
		return
	}
	dst.Kinds = slices.Grow(dst.Kinds, count)[:count]
	for index, encoded := range kinds {
		kind := row.Kind(encoded)
		if dst.Kinds[index] = kind; kind == row.KindString {
			dst.Bits[index] = dst.AppendText(decoder.Bytes())
		} else if kind > row.KindString {
			decoder.Fail()
		}
	}
}
