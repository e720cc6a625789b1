package pages

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Within a node, pages hold numbers as 64-bit words, which are copied as memory. Pages for
// another node are packed: that takes a few nanoseconds per reading, and saves two thirds of the bytes.

// wordPacking is a way to write a list of 64-bit words.
type wordPacking uint8

const (
	packingNone        wordPacking = iota
	packingPlain                   // Each word as a zigzag number.
	packingDifferences             // The difference of each from the one before it.
	packingIntervals               // Second differences.
	packingRepeats                 // The index of an earlier word, or maxRepeatedWords and the difference from the last new word.
)

const maxRepeatedWords = 16

// appendPacked appends words in the given packing.
func appendPacked[Word int64 | uint64](dst []byte, words []Word, packing wordPacking) []byte {
	var deltas timestampDeltas
	switch packing {
	case packingNone:
		return appendWords(dst, words)
	case packingPlain:
		for _, word := range words {
			dst = binary.AppendVarint(dst, int64(word))
		}
	case packingDifferences:
		for _, word := range words {
			dst = binary.AppendVarint(dst, int64(word)-deltas.previous)
			deltas.previous = int64(word)
		}
	case packingIntervals:
		for _, word := range words {
			dst = binary.AppendVarint(dst, deltas.encode(int64(word)))
		}
	case packingRepeats:
		known := make([]Word, 0, maxRepeatedWords)
		for _, word := range words {
			if index := slices.Index(known, word); index >= 0 {
				dst = append(dst, byte(index))
				continue
			}
			dst = binary.AppendVarint(append(dst, maxRepeatedWords), int64(word)-deltas.previous)
			deltas.previous = int64(word)
			if len(known) < maxRepeatedWords {
				known = append(known, word)
			}
		}
	}
	return dst
}

// decodePacked returns count words in dst's memory. After a failure of decoder they are arbitrary, and may be fewer.
func decodePacked[Word int64 | uint64](dst []Word, decoder *wire.Decoder, count int, packing wordPacking) []Word {
	if packing == packingNone {
		return decodeWords(dst, decoder, count)
	}
	dst = slices.Grow(dst[:0], count)[:count]
	var deltas timestampDeltas
	known := make([]Word, 0, maxRepeatedWords)
	for index := range dst {
		switch packing {
		case packingPlain:
			dst[index] = Word(decodeVarint(decoder))
		case packingDifferences:
			deltas.previous += decodeVarint(decoder)
			dst[index] = Word(deltas.previous)
		case packingIntervals:
			dst[index] = Word(deltas.decode(decodeVarint(decoder)))
		default:
			code := int(decoder.Byte())
			if code < len(known) {
				dst[index] = known[code]
				continue
			}
			if code != maxRepeatedWords {
				decoder.Fail()
			}
			deltas.previous += decodeVarint(decoder)
			dst[index] = Word(deltas.previous)
			if len(known) < maxRepeatedWords {
				known = append(known, dst[index])
			}
		}
	}
	return dst
}

// recordLayout is the type byte of a record with readings, and the packing of its two lists.
type recordLayout struct {
	record             byte
	timestamps, values wordPacking
}

func chooseReadingsLayout(isPacked bool) recordLayout {
	if isPacked {
		return recordLayout{recordPackedReadings, packingIntervals, packingDifferences}
	}
	return recordLayout{record: recordReadings}
}

// appendNames makes names the current ones. A page refers to a list that it already has, or edits one.
func (e *Encoder) appendNames(page []byte, names catalog.NameList) []byte {
	e.names = names
	if index := slices.Index(e.pageNames, names); index >= 0 {
		return append(page, recordEarlierNames, byte(index))
	}
	for index := len(e.pageNames) - 1; index >= 0 && e.EditsNames; index-- {
		var isShort bool
		if e.edit, isShort = appendNameEdit(e.edit[:0], e.pageNames[index], names, len(names)/4); isShort {
			return wire.AppendBytes(append(page, recordEditedNames, byte(index)), e.edit)
		}
	}
	if len(e.pageNames) < maxPageNameLists {
		e.pageNames = append(e.pageNames, names)
	}
	return wire.AppendStrings(append(page, recordNames), string(names))
}
