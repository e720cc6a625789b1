package format

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// A series with one reading is five pieces of text: a prefix that ends with the name, the other labels, the timestamp,
// the value, and "]}". All but the value repeat, so each is prepared once and then copied.
const (
	timestampTextBytes = 32
	timestampHintBits  = 6
)

// latestScratch is the memory of jsonWriter.writeLatest that successive results reuse.
type latestScratch struct {
	prefixes [query.RecentNameLists]prefixes
	block    latestBlock

	// timestamps has the texts of recent timestamps. hints maps the hash of one to an index that may hold it.
	timestamps     [2 * blockValues]timestampText
	timestampCount int
	hints          [1 << timestampHintBits]uint8
}

// latestBlock holds the pieces of up to blockValues series of one source. Each text has copyBlockBytes of further capacity.
type latestBlock struct {
	prefixes    []byte
	prefixStart int
	prefixEnds  []uint32
	labels      []byte
	timestamps  [blockValues]*timestampText
	values      valueTexts
}

type timestampText struct {
	timestamp int64
	length    int
	text      [timestampTextBytes]byte
}

// prefixes holds the prefix of each name of a list.
type prefixes struct {
	namesOrdinal int // 0 at the start of a result.
	text         []byte
	ends         []uint32
}

func (o *prefixes) setNames(readings *query.LatestReadings) {
	const labelsStart = ",\n" + `{"labels":{"` + row.FieldLabel + `":`
	text := o.text[:0]
	ends := o.ends[:0]
	for _, name := range readings.Names {
		text = AppendJSONString(append(text, labelsStart...), name)
		ends = append(ends, uint32(len(text)))
	}
	*o = prefixes{readings.NamesOrdinal, slices.Grow(text, copyBlockBytes), ends}
}

// reset starts a result, whose precision may differ from the last one's.
func (s *latestScratch) reset() {
	s.timestampCount = 0
	for index := range s.prefixes {
		s.prefixes[index].namesOrdinal = 0
	}
}

// setTimestamps fills s.block.timestamps.
func (s *latestScratch) setTimestamps(timestamps []int64, table *Table) {
	const goldenRatio = 0x9e3779b97f4a7c15
	if s.timestampCount > len(s.timestamps)-blockValues {
		s.timestampCount = 0
	}
	var current *timestampText
	for index, timestamp := range timestamps {
		if current == nil || current.timestamp != timestamp {
			hint := &s.hints[uint64(timestamp)*goldenRatio>>(64-timestampHintBits)]
			current = &s.timestamps[*hint]
			if int(*hint) >= s.timestampCount || current.timestamp != timestamp {
				current, *hint = &s.timestamps[s.timestampCount], uint8(s.timestampCount)
				s.timestampCount++
				current.timestamp = timestamp
				current.length = len(append(appendTimestamp(current.text[:0], table.scaleTimestamp(timestamp)), `],"values":[`...))
			}
		}
		s.block.timestamps[index] = current
	}
}

// appendSeries appends the pieces of each series in turn.
func (b *latestBlock) appendSeries(dst []byte) []byte {
	if count := len(b.prefixEnds); hasKernels {
		prefixBytes := int(b.prefixEnds[count-1]) - b.prefixStart
		dst = slices.Grow(dst, prefixBytes+count*(len(b.labels)+timestampTextBytes+len("]}"))+len(b.values.text)+copyBlockBytes)
		return dst[:len(dst)+joinSeries(&dst[:cap(dst)][len(dst)], b)]
	}
	start := b.prefixStart
	for index, end := range b.prefixEnds {
		timestamp := b.timestamps[index]
		dst = append(append(append(dst, b.prefixes[start:end]...), b.labels...), timestamp.text[:timestamp.length]...)
		dst = append(append(dst, b.values.text[b.values.offsets[index]:][:b.values.lengths[index]]...), "]}"...)
		start = int(end)
	}
	return dst
}

// writeLatest writes complete series.
func (w *jsonWriter) writeLatest(readings *query.LatestReadings) error {
	scratch := &w.latest
	block := &w.latest.block
	names := &scratch.prefixes[readings.NamesOrdinal%query.RecentNameLists]
	if names.namesOrdinal != readings.NamesOrdinal {
		names.setNames(readings)
	}
	w.setKey(readings.Key)
	block.labels = slices.Grow(append(append(block.labels[:0], w.keyText...), `},"timestamps":[`...), copyBlockBytes)
	block.prefixes = names.text
	block.prefixStart = 0
	if readings.FirstOrdinal == 1 {
		block.prefixStart = len(",\n")
	}
	for start, ends := 0, names.ends; start < len(ends); start += blockValues {
		end := min(start+blockValues, len(ends))
		block.prefixEnds = ends[start:end]
		scratch.setTimestamps(readings.Timestamps[start:end], &w.table)
		block.values.printValues(&readings.Values, start, end)
		w.buffer, block.prefixStart = block.appendSeries(w.buffer), int(ends[end-1])
	}
	return w.flushIfFull()
}
