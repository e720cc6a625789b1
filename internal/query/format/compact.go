package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// distinctBlockValues is the number of timestamps that findDistinct takes.
const distinctBlockValues = 64

// distinctTimestamps holds the distinct ones of a block of timestamps, and the index of each timestamp among those.
type distinctTimestamps struct {
	values  [distinctBlockValues]int64
	indexes [distinctBlockValues]uint8
}

// findDistinct takes 1 to distinctBlockValues timestamps, and returns the used part of d.values.
func (d *distinctTimestamps) findDistinct(timestamps []int64) []int64 {
	values := d.values[:0]
	for position, timestamp := range timestamps {
		index := slices.Index(values, timestamp)
		if index < 0 {
			index, values = len(values), append(values, timestamp)
		}
		d.indexes[position] = uint8(index)
	}
	return values
}

// typeLetters holds the first letter of the type of each kind.
var typeLetters = func() (letters [256]byte) {
	for kind := range row.KindString + 1 {
		letters[kind] = typeNames[kind.Type()][0]
	}
	return letters
}()

// compactWriter writes latest readings as JSON with one object per source. docs/queries.md has the layout.
type compactWriter struct {
	*output
	table Table
	*compactScratch
}

// compactScratch is the memory that successive results reuse.
type compactScratch struct {
	names     nameTable
	distinct  []int64 // The timestamps of the current source.
	block     distinctTimestamps
	indexText []byte
	texts     valueTexts
}

func newCompactWriter(destination *output, table Table) Writer {
	if destination.scratch.compact == nil {
		destination.scratch.compact = &compactScratch{texts: valueTexts{keepsNaNBits: true}}
	}
	w := &compactWriter{output: destination, table: table, compactScratch: destination.scratch.compact}
	w.names.reset(0)
	w.buffer = append(w.buffer, `{"sources":[`...)
	return w
}

func (w *compactWriter) WriteRows(*query.Series, []int64, []codec.Column) error {
	return errors.New("format=compact takes only latest readings")
}

func (w *compactWriter) writeLatest(readings *query.LatestReadings) error {
	if readings.FirstOrdinal > 1 {
		w.buffer = append(w.buffer, ",\n"...)
	}
	start := len(w.buffer)
	w.buffer = append(w.buffer, `{"labels":{`...)
	if labels := w.scratch.labels.printKey(readings.Key); len(labels) > 0 {
		w.buffer = append(w.buffer, labels[1:]...)
	}
	w.hintSince(labelsPhrase, start)
	runs, newNames := w.names.encodeList(readings)
	w.buffer = append(w.buffer, '}')
	if len(newNames) > 0 {
		w.buffer = append(append(append(w.buffer, `,"new_names":[`...), newNames[1:]...), ']')
	}
	w.appendMember(seriesStartPhrase, `,"names":[`, runs[1:])
	w.indexTimestamps(readings.Timestamps)
	w.appendMember(timestampsPhrase, `],"timestamps":[`, nil)
	for first := 0; first < len(w.distinct); first += blockValues {
		block := w.distinct[first:min(first+blockValues, len(w.distinct))]
		w.texts.printTimestamps(block, &w.table)
		w.buffer = w.texts.appendBlock(w.buffer, len(block), first > 0)
	}
	if len(w.distinct) > 1 {
		w.appendMember(firstColumnPhrase, `],"timestamp_indexes":[`, w.indexText[1:])
	}
	w.appendTypes(readings.Values.Kinds)
	w.appendMember(firstColumnPhrase+2, `","values":[`, nil)
	w.buffer = append(w.texts.appendElements(w.buffer, &readings.Values, false), "]}"...)
	return w.flushIfFull()
}

// appendMember appends the text that starts a member, and content that probably resembles that of the previous source.
func (w *compactWriter) appendMember(phrase uint64, prefix string, content []byte) {
	start := len(w.buffer)
	w.buffer = append(append(w.buffer, prefix...), content...)
	w.hintSince(phrase, start)
}

func (w *compactWriter) hintSince(phrase uint64, start int) {
	if compressor := w.table.Compressor; compressor != nil {
		compressor.MarkStructured()
		hintPhrase(compressor, phrase, start, len(w.buffer))
	}
}

// indexTimestamps sets distinct, and indexText to the index of each timestamp in it, after a comma.
func (w *compactWriter) indexTimestamps(timestamps []int64) {
	distinct, text := w.distinct[:0], w.indexText[:0]
	if bytes.Equal(viewBytes(timestamps[1:]), viewBytes(timestamps[:len(timestamps)-1])) {
		w.distinct = append(w.distinct[:0], timestamps[0])
		return
	}
	for block := range slices.Chunk(timestamps, distinctBlockValues) {
		var numbers [distinctBlockValues]int // Of the block's timestamps in distinct.
		var digits [distinctBlockValues]uint16
		for index, timestamp := range w.block.findDistinct(block) {
			// The search is bounded, since a timestamp may also be listed twice.
			number := slices.Index(distinct[:min(len(distinct), distinctBlockValues)], timestamp)
			if number < 0 {
				number, distinct = len(distinct), append(distinct, timestamp)
			}
			numbers[index], digits[index] = number, ','|('0'+uint16(number))<<8
		}
		indexes := w.block.indexes[:len(block)]
		if len(distinct) > 10 {
			for _, index := range indexes {
				text = strconv.AppendInt(append(text, ','), int64(numbers[index]), 10)
			}
			continue
		}
		text = slices.Grow(text, 2*distinctBlockValues)
		added := (*[2 * distinctBlockValues]byte)(text[len(text):cap(text)])
		for position := 0; position < len(indexes) && position < distinctBlockValues; position++ {
			binary.LittleEndian.PutUint16(added[2*position:], digits[indexes[position]%distinctBlockValues])
		}
		text = text[:len(text)+2*len(block)]
	}
	w.distinct, w.indexText = distinct, text
}

// viewBytes returns the memory of elements.
func viewBytes(elements []int64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), 8*len(elements))
}

func (w *compactWriter) appendTypes(kinds []row.Kind) {
	start := len(w.buffer)
	w.buffer = slices.Grow(append(w.buffer, `],"types":"`...), len(kinds))
	letters := w.buffer[len(w.buffer):][:len(kinds)]
	for index, kind := range kinds {
		letters[index] = typeLetters[kind]
	}
	w.buffer = w.buffer[:len(w.buffer)+len(kinds)]
	w.hintSince(firstColumnPhrase+1, start)
}

func (w *compactWriter) Finish() error {
	w.buffer = append(w.buffer, "]}\n"...)
	return w.output.Finish()
}

func (w *compactWriter) Close() {
	if max(cap(w.texts.text), cap(w.names.encoded), cap(w.indexText)) > flushBytes/2 {
		w.scratch.compact = nil
	}
	w.output.Close()
}
