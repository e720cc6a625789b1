package format

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// A series with one reading is five pieces of text: an opening that ends with the name, the other labels, the timestamp,
// the value, and "]}". All but the value repeat, so each is prepared once and copied in blocks of a constant size.
const (
	openingBlockBytes   = 64
	timestampBlockBytes = 32
	timestampCacheBits  = 5
	// maxOpeningBytes bounds the openings that a writer keeps for later sources and results.
	maxOpeningBytes = 256 << 10
)

// latestScratch is the memory of jsonWriter.writeLatest that successive results reuse.
type latestScratch struct {
	namesOrdinal    int // Of current; 0 at the start of a result.
	current         *openings
	openingsByNames map[string]*openings
	openingBytes    int

	labelText  []byte
	timestamps [1 << timestampCacheBits]timestampText
}

// openings holds the opening of each name of a list.
type openings struct {
	text []byte // Followed by openingBlockBytes of padding.
	ends []int32
}

type timestampText struct {
	timestamp int64 // After scaling.
	length    int   // 0 while unused.
	text      [timestampBlockBytes]byte
}

func (s *latestScratch) findOpenings(readings *query.LatestReadings) *openings {
	if readings.NamesOrdinal == s.namesOrdinal {
		return s.current
	}
	names := readings.NameList
	if s.namesOrdinal, s.current = readings.NamesOrdinal, s.openingsByNames[string(names)]; s.current != nil {
		return s.current
	}
	built := &openings{text: make([]byte, 0, 3*len(names)+openingBlockBytes), ends: make([]int32, 0, len(readings.Names))}
	for _, name := range readings.Names {
		built.text = AppendJSONString(append(built.text, ",\n"+`{"labels":{"`+row.FieldLabel+`":`...), name)
		built.ends = append(built.ends, int32(len(built.text)))
	}
	built.text = append(built.text, make([]byte, openingBlockBytes)...)
	if s.openingsByNames == nil || s.openingBytes > maxOpeningBytes {
		s.openingsByNames, s.openingBytes = map[string]*openings{}, 0
	}
	s.openingsByNames[string(names)], s.current, s.openingBytes = built, built, s.openingBytes+len(names)+cap(built.text)+4*cap(built.ends)
	return built
}

func (s *latestScratch) findTimestampText(timestamp int64) *timestampText {
	const goldenRatio = 0x9e3779b97f4a7c15
	cached := &s.timestamps[uint64(timestamp)*goldenRatio>>(64-timestampCacheBits)]
	if cached.timestamp != timestamp || cached.length == 0 {
		cached.setTimestamp(timestamp)
	}
	return cached
}

func (t *timestampText) setTimestamp(timestamp int64) {
	t.timestamp, t.length = timestamp, len(append(appendTimestamp(t.text[:0], timestamp), `],"values":[`...))
}

// writeLatest writes complete series.
func (w *jsonWriter) writeLatest(readings *query.LatestReadings) error {
	scratch := &w.latest
	names := scratch.findOpenings(readings)
	w.setKey(readings.Key)
	scratch.labelText = append(append(scratch.labelText[:0], w.keyText...), `},"timestamps":[`...)
	labelText, start := scratch.labelText, 0
	if readings.FirstOrdinal == 1 {
		start = len(",\n")
	}
	values, timestamps := &readings.Values, readings.Timestamps[:len(names.ends)]
	kinds, words := values.Kinds[:len(timestamps)], values.Bits[:len(timestamps)]
	buffer, offset := w.buffer[:cap(w.buffer)], len(w.buffer)
	maxFixedBytes := openingBlockBytes + len(labelText) + timestampBlockBytes + len("-]}") + shortDecimalBytes
	for index, end := range names.ends {
		length := int(end) - start
		if len(buffer)-offset < length+maxFixedBytes {
			buffer = slices.Grow(buffer[:offset], length+maxFixedBytes)
			buffer = buffer[:cap(buffer)]
		}
		if block := [openingBlockBytes]byte(names.text[start:]); length <= openingBlockBytes {
			*(*[openingBlockBytes]byte)(buffer[offset:]) = block
		} else {
			copy(buffer[offset:], names.text[start:end])
		}
		offset, start = offset+length, int(end)
		offset += copy(buffer[offset:], labelText)
		timestamp := scratch.findTimestampText(w.table.scaleTimestamp(timestamps[index]))
		*(*[timestampBlockBytes]byte)(buffer[offset:]) = timestamp.text
		offset += timestamp.length
		if magnitude, scale, ok := splitShortDecimal(kinds[index], words[index]); ok {
			buffer[offset] = '-'
			offset += int(words[index] >> 63)
			offset += putShortDecimal((*[shortDecimalBytes]byte)(buffer[offset:]), magnitude, scale)
			*(*[2]byte)(buffer[offset:]) = [2]byte{']', '}'}
			offset += 2
		} else {
			buffer = append(appendJSONCell(buffer[:offset], kinds[index], words[index], values, index), "]}"...)
			buffer, offset = buffer[:cap(buffer)], len(buffer)
		}
	}
	w.buffer = buffer[:offset]
	return w.flushIfFull()
}
