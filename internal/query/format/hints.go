package format

import (
	"encoding/binary"
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
)

// This file tells a gzipstream.Encoder where JSON text repeats. A wrong hint costs only bytes.

// The keys of the phrases that recur once per series or source.
const (
	seriesStartPhrase = iota
	labelsPhrase
	timestampsPhrase
	firstColumnPhrase
)

func hintPhrase(compressor *gzipstream.Encoder, key uint64, start, end int) {
	compressor.AddHint(start, end, compressor.RecordPhrase(key, start))
}

// hintSeriesStart covers the text from start up to end, which has a name, labels of labelBytes and the start of the timestamps.
func hintSeriesStart(compressor *gzipstream.Encoder, start, end, labelBytes int) {
	labelsEnd := end - len(`},"timestamps":[`)
	hintPhrase(compressor, seriesStartPhrase, start, labelsEnd-labelBytes)
	hintPhrase(compressor, labelsPhrase, labelsEnd-labelBytes, labelsEnd)
	hintPhrase(compressor, timestampsPhrase, labelsEnd, end+numberSlotBytes/2)
}

// hintTimestamps covers the count timestamps of texts, with which piece ends. Each shares its first and its last digits with the previous one.
func hintTimestamps(compressor *gzipstream.Encoder, piece []byte, texts *valueTexts, count int) {
	compressor.MarkStructured()
	first, last := texts.getText(0), texts.getText(count-1)
	if len(first) != len(last) || len(first) < 8 {
		return
	}
	period := len(first) + 1
	start := len(piece) + 1 - count*period
	if start < 0 {
		return
	}
	var differences uint64
	for end := start + len(first); end <= len(piece); end += period {
		differences |= binary.LittleEndian.Uint64(piece[end-8:]) ^ binary.LittleEndian.Uint64(first[len(first)-8:])
	}
	suffixBytes := bits.LeadingZeros64(differences) / 8
	for comma := start + period + len(first); comma < len(piece); comma += period {
		compressor.AddHint(comma-suffixBytes, comma+period-suffixBytes, period)
	}
}

// hashText reads at least 8 bytes of text, and up to 24 of its first length.
func hashText(text []byte, length int) uint64 {
	if length < 8 {
		return binary.LittleEndian.Uint64(text[:8]) << (8 * (8 - length) & 63)
	}
	middle := (length - 8) / 2
	return binary.LittleEndian.Uint64(text[:8]) ^ bits.RotateLeft64(binary.LittleEndian.Uint64(text[middle:middle+8]), 21) ^
		bits.RotateLeft64(binary.LittleEndian.Uint64(text[length-8:length]), 43)
}

// hintBlock covers the count series that joinBlock has written from start up to end, with the given padded names.
// A series repeats the name of one in an earlier source, and the labels and the timestamp of one in its own.
func (p *SeriesPrinter) hintBlock(start, end int, names []byte, count int) {
	compressor, layout := p.Compressor, &p.layout
	leadBytes, beforeValueBytes := len(layout.AfterValue), len(layout.BeforeValue)
	expectedBytes := len(names) + count*(len(layout.BeforeName)-1+len(layout.AfterName)+beforeValueBytes+leadBytes)
	for index := range count {
		expectedBytes += int(p.timestamps.lengths[index] + p.values.lengths[index])
	}
	if end-start != expectedBytes { // A name has escapes.
		return
	}
	compressor.MarkStructured()
	timestamps := p.timestamps.text[:cap(p.timestamps.text)]
	names = names[:cap(names)]
	offset, seriesBytes, previousLabels := start, p.seriesBytes, 0
	for index := range count {
		nameBytes := int(names[0])
		if nameBytes >= 0x80 { // Its length takes two bytes.
			return
		}
		labels := offset + len(layout.BeforeName) + nameBytes
		distance := compressor.RecordPhrase(hashText(names[1:], nameBytes), offset)
		if distance > gzipstream.MaxDistance {
			distance = seriesBytes
		}
		compressor.AddHint(max(offset-leadBytes, 0), labels, distance)
		timestampBytes := int(p.timestamps.lengths[index])
		value := labels + len(layout.AfterName) + timestampBytes + beforeValueBytes
		distance = compressor.RecordPhrase(hashText(timestamps[p.timestamps.offsets[index]:], timestampBytes), labels)
		if distance <= labels-start {
			compressor.AddHint(labels, value, distance)
		} else { // The timestamp is new in this block.
			distance = compressor.RecordPhrase(labelsPhrase, labels)
			if index > 0 {
				distance = labels - previousLabels
			}
			compressor.AddHint(labels, value, distance)
			hintPhrase(compressor, firstColumnPhrase, value-beforeValueBytes, value)
		}
		seriesBytes = value + int(p.values.lengths[index]) + leadBytes - offset
		offset, previousLabels, names = offset+seriesBytes, labels, names[1+nameBytes:]
	}
	p.seriesBytes = seriesBytes
}
