package format

import (
	"errors"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const timestampSlotBits = 8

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
	names nameTable
	// distinct holds the timestamps of the current source. A collision in timestampSlots only repeats one.
	distinct       []int64
	timestampSlots [1 << timestampSlotBits]uint32 // Indexes into distinct, or stale ones.
	indexText      []byte
	texts          valueTexts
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
	runs, newNames := w.names.encodeNames(readings.Names)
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
	distinct := w.distinct[:0]
	text := w.indexText[:0]
	for _, timestamp := range timestamps {
		slot := &w.timestampSlots[uint64(timestamp)*0x9e3779b97f4a7c15>>(64-timestampSlotBits)]
		index := int(*slot)
		if index >= len(distinct) || distinct[index] != timestamp {
			index = len(distinct)
			*slot = uint32(index)
			distinct = append(distinct, timestamp)
		}
		if index < 10 {
			text = append(text, ',', '0'+byte(index))
		} else {
			text = strconv.AppendInt(append(text, ','), int64(index), 10)
		}
	}
	w.distinct, w.indexText = distinct, text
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
