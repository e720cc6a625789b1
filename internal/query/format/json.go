package format

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// jsonWriter writes one array per column and series. The timestamps are
// streamed; the other columns wait until their series ends.
type jsonWriter struct {
	*output
	table   Table
	ordinal int
	key     []byte
	keyText []byte // The labels of key, each after a comma.
	columns []pendingColumn

	*jsonScratch
	namesOrdinal int // Of openings.
}

// jsonScratch is the memory that successive results reuse.
type jsonScratch struct {
	firstColumnText []byte
	// For latest readings: the text of each series through its name, and the text from there to its value.
	openings    []byte
	openingEnds []int
	sharedText  []byte
}

// maxPendingBytes is the text of one column that stays in memory. The rest goes to a temporary file.
const maxPendingBytes = 1 << 20

type pendingColumn struct {
	opening string
	text    []byte
	spill   *os.File // Unlinked. Its content precedes text.
}

func newJSONWriter(destination *output, table Table) Writer {
	w := &jsonWriter{output: destination, table: table, jsonScratch: &destination.scratch}
	for _, column := range table.Columns {
		w.columns = append(w.columns, pendingColumn{opening: `],"` + column.Name + `":[`})
	}
	if len(w.columns) == 0 {
		w.columns = []pendingColumn{{opening: `],"values":[`}}
	}
	w.columns[0].text = w.firstColumnText[:0]
	w.buffer = append(w.buffer, `{"series":[`...)
	return w
}

func (w *jsonWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	isNewSeries := series.Ordinal != w.ordinal
	if isNewSeries {
		if err := w.beginSeries(series); err != nil {
			return err
		}
	}
	buffer := w.buffer
	for index, timestamp := range timestamps {
		if index > 0 || !isNewSeries {
			buffer = append(buffer, ',')
		}
		buffer = appendTimestamp(buffer, w.table.scaleTimestamp(timestamp))
	}
	w.buffer = buffer
	for columnIndex := range w.columns {
		pending := &w.columns[columnIndex]
		text := pending.text
		for index := range timestamps {
			if index > 0 || !isNewSeries {
				text = append(text, ',')
			}
			kind, bits := w.table.readCell(columns, columnIndex, index)
			text = appendJSONCell(text, kind, bits, &columns[columnIndex], index)
		}
		if pending.text = text; len(text) > maxPendingBytes {
			if err := pending.spillText(); err != nil {
				return fmt.Errorf("buffering a long series for format=json (the other formats need no temporary file): %w", err)
			}
		}
	}
	return w.flushIfFull()
}

func (w *jsonWriter) beginSeries(series *query.Series) error {
	if w.ordinal != 0 {
		if err := w.endSeries(); err != nil {
			return err
		}
		w.buffer = append(w.buffer, ",\n"...)
	}
	w.ordinal = series.Ordinal
	w.setKey(series.Key)
	buffer := append(w.buffer, `{"labels":{`...) //nolint:gocritic // Assigned back below.
	if len(series.Name) > 0 {
		buffer = append(AppendJSONString(append(buffer, `"`+row.FieldLabel+`":`...), series.Name), w.keyText...)
	} else if len(w.keyText) > 0 {
		buffer = append(buffer, w.keyText[1:]...)
	}
	w.buffer = append(buffer, `},"timestamps":[`...) //nolint:gocritic // buffer extends w.buffer.
	return nil
}

func (w *jsonWriter) setKey(key []byte) {
	if bytes.Equal(w.key, key) {
		return
	}
	w.key, w.keyText = append(w.key[:0], key...), w.keyText[:0]
	for name, value, rest, ok := row.CutLabel(key); ok; name, value, rest, ok = row.CutLabel(rest) {
		w.keyText = AppendJSONString(append(AppendJSONString(append(w.keyText, ','), name), ':'), value)
	}
}

// writeLatest writes complete series. The text between a name and its value changes only with the timestamp.
func (w *jsonWriter) writeLatest(readings *query.LatestReadings) error {
	if readings.NamesOrdinal != w.namesOrdinal {
		w.namesOrdinal, w.openings, w.openingEnds = readings.NamesOrdinal, w.openings[:0], w.openingEnds[:0]
		for _, name := range readings.Names {
			w.openings = AppendJSONString(append(w.openings, ",\n"+`{"labels":{"`+row.FieldLabel+`":`...), name)
			w.openingEnds = append(w.openingEnds, len(w.openings))
		}
	}
	w.setKey(readings.Key)
	shared := append(append(w.sharedText[:0], w.keyText...), `},"timestamps":[`...)
	buffer, timestampOffset, openingStart := w.buffer, len(shared), 0
	if readings.FirstOrdinal == 1 {
		openingStart = len(",\n")
	}
	for index, openingEnd := range w.openingEnds {
		if timestamp := readings.Timestamps[index]; index == 0 || timestamp != readings.Timestamps[index-1] {
			shared = append(appendTimestamp(shared[:timestampOffset], w.table.scaleTimestamp(timestamp)), `],"values":[`...)
		}
		buffer, openingStart = append(append(buffer, w.openings[openingStart:openingEnd]...), shared...), openingEnd
		buffer = append(appendJSONCell(buffer, readings.Values.Kinds[index], readings.Values.Bits[index], &readings.Values, index), "]}"...)
	}
	w.buffer, w.sharedText = buffer, shared
	return w.flushIfFull()
}

func (w *jsonWriter) endSeries() error {
	for index := range w.columns {
		pending := &w.columns[index]
		w.buffer = append(w.buffer, pending.opening...)
		if pending.spill != nil {
			if _, err := io.Copy(w.output, io.NewSectionReader(pending.spill, 0, 1<<62)); err != nil {
				return err
			}
			pending.closeSpill()
		}
		w.buffer = append(w.buffer, pending.text...)
		pending.text = pending.text[:0]
	}
	w.buffer = append(w.buffer, "]}"...)
	return nil
}

func (w *jsonWriter) Finish() error {
	if w.ordinal != 0 {
		if err := w.endSeries(); err != nil {
			return err
		}
	}
	w.buffer = append(w.buffer, "]}\n"...)
	return w.output.Finish()
}

func (w *jsonWriter) Close() {
	for index := range w.columns {
		w.columns[index].closeSpill()
	}
	if text := w.columns[0].text; cap(text) <= flushBytes {
		w.firstColumnText = text
	}
	w.output.Close()
}

func (c *pendingColumn) spillText() (err error) {
	if c.spill == nil {
		if c.spill, err = os.CreateTemp("", "sensorlog-query-"); err != nil {
			return err
		}
		if err = os.Remove(c.spill.Name()); err != nil {
			return err
		}
	}
	_, err = c.spill.Write(c.text)
	c.text = c.text[:0]
	return err
}

func (c *pendingColumn) closeSpill() {
	if c.spill != nil {
		c.spill.Close()
		c.spill = nil
	}
}

// appendJSONCell appends the value at index of column, whose kind and bits are given.
func appendJSONCell(dst []byte, kind row.Kind, bits uint64, column *codec.Column, index int) []byte {
	switch {
	case kind <= 6 && bits < 1e8:
		return appendShortDecimal(dst, bits, int(kind))
	case kind == KindMissing:
		return append(dst, "null"...)
	case kind == row.KindString:
		return AppendJSONString(dst, column.Value(index).Text)
	case isNonFinite(kind, bits):
		return append(appendNumber(append(dst, '"'), kind, bits), '"')
	default:
		return appendNumber(dst, kind, bits)
	}
}

// needsEscape reports whether one of the eight bytes of word is a control character, a quote, a backslash or not ASCII.
func needsEscape(word uint64) bool {
	const ones = 0x01010101_01010101
	// Below 0x80, a difference has its high bit set only if it borrows.
	return (word|(word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&(0x80*ones) != 0
}

func isPlainText(text []byte) bool {
	if len(text) < 8 {
		word := uint64(asciiZeros)
		for _, character := range text {
			word = word<<8 | uint64(character)
		}
		return !needsEscape(word)
	}
	for offset := 0; offset < len(text)-8; offset += 8 {
		if needsEscape(binary.LittleEndian.Uint64(text[offset:])) {
			return false
		}
	}
	return !needsEscape(binary.LittleEndian.Uint64(text[len(text)-8:]))
}

// AppendJSONString appends text as a quoted JSON string.
func AppendJSONString(dst, text []byte) []byte {
	if isPlainText(text) {
		return append(append(append(dst, '"'), text...), '"')
	}
	encoded, _ := json.Marshal(string(text)) // A string always marshals.
	return append(dst, encoded...)
}
