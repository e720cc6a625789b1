package format

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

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
	compressor.AddHint(start, end, int(compressor.RecordPhrase(key, uint32(start))))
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

const (
	// nameKeyBytes is how much of the text up to the end of a name makes its key.
	nameKeyBytes = 24
	// firstSeriesHints is the number of hints for the first series of a block. The others have two.
	firstSeriesHints = 4
)

// hintBlock covers the series that joinBlock has written to piece from the offset start on, with the given names and timestamps.
// A series repeats the name of one in an earlier source, and the labels and the timestamp of one in its own.
// After a name with escapes the hints miss their text, and a piece with many of those gets the general compressor.
func (p *SeriesPrinter) hintBlock(piece []byte, start int, names []byte, timestamps []int64) {
	compressor, layout := p.Compressor, &p.layout
	compressor.MarkStructured()
	added := compressor.AddHints(firstSeriesHints - 2 + 2*len(timestamps))
	hints := added[firstSeriesHints-2:]
	clear(added[:firstSeriesHints])
	// Short loops keep their variables in registers. The first hint of a series starts with the end of the previous one.
	frameBytes, middleBytes := uint32(len(layout.AfterValue)+len(layout.BeforeName)), uint32(len(layout.AfterName)+len(layout.BeforeValue))
	offset, nameOffset := uint32(start-len(layout.AfterValue)), 0
	for index := range timestamps {
		nameBytes := names[nameOffset]
		if nameBytes >= 0x80 { // Its length takes two bytes.
			clear(hints[2*index:])
			hints, timestamps = hints[:2*index], timestamps[:index]
			break
		}
		labels := offset + frameBytes + uint32(nameBytes)
		value := labels + middleBytes + p.timestamps.lengths[uint(index)%blockValues]
		pair := hints[2*index : 2*index+2]
		pair[0].Start, pair[0].End, pair[1].Start, pair[1].End = offset, labels, labels, value
		offset, nameOffset = value+p.values.lengths[uint(index)%blockValues], nameOffset+1+int(nameBytes)
	}
	previous := p.lastSeriesStart
	for index := 0; index < len(hints); index += 2 {
		name := &hints[index]
		text := (*[nameKeyBytes]byte)(piece[max(int(name.End), nameKeyBytes)-nameKeyBytes:][:nameKeyBytes])
		key := binary.LittleEndian.Uint64(text[:]) + 3*binary.LittleEndian.Uint64(text[8:]) + 5*binary.LittleEndian.Uint64(text[16:])
		distance := compressor.RecordPhrase(key^key>>32, name.Start)
		if distance > gzipstream.MaxDistance {
			distance = name.Start - previous
		}
		name.Distance, previous = distance, name.Start
	}
	p.lastSeriesStart = previous
	previous = p.lastLabelsStart
	for index, timestamp := range timestamps {
		labels := &hints[2*index+1]
		distance := compressor.RecordPhrase(uint64(timestamp), labels.Start)
		if distance > labels.Start-uint32(start) { // The timestamp is new in this block.
			distance = labels.Start - previous
		}
		labels.Distance, previous = distance, labels.Start
	}
	p.lastLabelsStart = previous
	if len(hints) > 0 {
		p.hintFirstSeries(piece, start, (*[firstSeriesHints]gzipstream.Hint)(added))
		p.lastLabelsEnd = previous + uint32(len(layout.AfterName))
	}
}

// hintFirstSeries replaces the two hints of a block's first series, which are the last of hints. Its labels have not occurred yet.
// They end like those of the previous source, and begin like those or, if each sensor is a source, like those of an earlier turbine.
func (p *SeriesPrinter) hintFirstSeries(piece []byte, start int, hints *[firstSeriesHints]gzipstream.Hint) {
	name, labels := hints[firstSeriesHints-2], hints[firstSeriesHints-1]
	if start < len(p.layout.AfterValue) {
		name.Start = 0
	}
	end := labels.Start + uint32(len(p.layout.AfterName))
	suffix, distance := end, end-p.lastLabelsEnd
	for distance <= labels.Start && suffix > labels.Start && piece[suffix-1] == piece[suffix-1-distance] {
		suffix--
	}
	earlier := p.Compressor.RecordPhrase(xxh3.Hash(piece[labels.Start:suffix]), labels.Start)
	if earlier > gzipstream.MaxDistance {
		earlier = labels.Distance
	}
	beforeValue := labels.End - uint32(len(p.layout.BeforeValue))
	*hints = [...]gzipstream.Hint{
		name, {Start: labels.Start, End: suffix, Distance: earlier}, {Start: suffix, End: labels.End, Distance: distance},
		{Start: beforeValue, End: labels.End, Distance: p.Compressor.RecordPhrase(firstColumnPhrase, beforeValue)},
	}
}
