package format

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

// jsonWriter writes one array per column and series. The timestamps are
// streamed; the other columns wait until their series ends.
type jsonWriter struct {
	*output
	table   Table
	ordinal int
	columns []pendingColumn

	*jsonScratch
}

// jsonScratch is the memory that successive results reuse.
type jsonScratch struct {
	firstColumnText []byte
	labels          labelText
	printer         SeriesPrinter
	compact         *compactScratch // Nil until a result needs it.
}

const jsonStart = `{"series":[`

// maxPendingBytes is the text of one column that stays in memory. The rest goes to a temporary file.
const maxPendingBytes = 1 << 20

type pendingColumn struct {
	prefix string
	text   []byte
	spill  spool.File // Its content precedes text.
}

func newJSONWriter(destination *output, table Table) Writer {
	w := &jsonWriter{output: destination, table: table, jsonScratch: &destination.scratch}
	for _, column := range table.Columns {
		w.columns = append(w.columns, pendingColumn{prefix: `],"` + column.Name + `":[`})
	}
	if len(w.columns) == 0 {
		w.columns = []pendingColumn{{prefix: `],"values":[`}}
	}
	w.columns[0].text = w.firstColumnText[:0]
	w.buffer = append(w.buffer, jsonStart...)
	return w
}

func (w *jsonWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	isNewSeries := series.Ordinal != w.ordinal
	if isNewSeries {
		if err := w.beginSeries(series); err != nil {
			return err
		}
	}
	w.buffer = w.appendTimestamps(w.buffer, timestamps, !isNewSeries)
	for columnIndex := range w.columns {
		pending := &w.columns[columnIndex]
		text := w.appendCells(pending.text, columns, columnIndex, !isNewSeries)
		pending.text = text
		if len(text) > maxPendingBytes {
			if err := pending.spillText(); err != nil {
				return fmt.Errorf("buffering a long series for format=json (the other formats need no temporary file): %w", err)
			}
		}
	}
	return w.flushIfFull()
}

// appendTimestamps appends the elements of an array, after a comma if isContinued.
func (w *jsonWriter) appendTimestamps(dst []byte, timestamps []int64, isContinued bool) []byte {
	if w.table.ComputeBinCenter != nil {
		for index, bin := range timestamps {
			if isContinued || index > 0 {
				dst = append(dst, ',')
			}
			dst = w.table.appendBinCenter(dst, bin)
		}
		return dst
	}
	texts := &w.printer.timestamps
	for block := range slices.Chunk(timestamps, blockValues) {
		texts.printTimestamps(block, &w.table)
		dst = texts.appendBlock(dst, len(block), isContinued)
		if w.table.Compressor != nil {
			hintTimestamps(w.table.Compressor, dst, texts, len(block))
		}
		isContinued = true
	}
	return dst
}

// appendCells is like appendTimestamps, for one column.
func (w *jsonWriter) appendCells(dst []byte, columns []codec.Column, columnIndex int, isContinued bool) []byte {
	column := &columns[columnIndex]
	if columnIndex < len(w.table.Columns) && w.table.Columns[columnIndex].Type == ColumnTimestamp {
		column = &codec.Column{Kinds: column.Kinds, Bits: make([]uint64, column.Len())}
		for index := range column.Bits {
			_, column.Bits[index] = w.table.readCell(columns, columnIndex, index)
		}
	}
	return w.printer.values.appendElements(dst, column, isContinued)
}

func (w *jsonWriter) beginSeries(series *query.Series) error {
	if w.ordinal != 0 {
		if err := w.endSeries(); err != nil {
			return err
		}
		w.buffer = append(w.buffer, ",\n"...)
	}
	w.ordinal = series.Ordinal
	start := len(w.buffer)
	labels := w.labels.printKey(series.Key)
	buffer := append(w.buffer, `{"labels":{`...) //nolint:gocritic // Assigned back below.
	if len(series.Name) > 0 {
		buffer = append(AppendJSONString(append(buffer, `"`+row.FieldLabel+`":`...), series.Name), labels...)
	} else if len(labels) > 0 {
		buffer = append(buffer, labels[1:]...)
	}
	if w.table.ComputeBinCenter != nil {
		w.buffer = append(buffer, `},"bins":[`...) //nolint:gocritic // buffer extends w.buffer.
		return nil
	}
	w.buffer = append(buffer, `},"timestamps":[`...) //nolint:gocritic // buffer extends w.buffer.
	if w.table.Compressor != nil {
		hintSeriesStart(w.table.Compressor, start, len(w.buffer), len(labels))
	}
	return nil
}

// labelText prints source keys. Consecutive ones tend to share their first labels, whose text it keeps.
type labelText struct {
	key, text []byte
	ends      []labelEnd
}

type labelEnd struct {
	keyOffset, textOffset int
	// plainBytes is the length of the label's value if its text needed no escaping, and otherwise 0.
	plainBytes int
}

// patchValue updates the text in place, and reports true, if key differs from the previous one only within one value, in characters
// that need no escaping. The sources of a device or of a farm mostly differ in a number.
func (l *labelText) patchValue(key []byte) bool {
	if len(key) != len(l.key) {
		return false
	}
	start := gzipstream.CountCommonBytes(key, l.key)
	for index := range l.ends {
		end := &l.ends[index]
		if start >= end.keyOffset {
			continue
		}
		valueStart := end.keyOffset - end.plainBytes
		if start < valueStart || !isPlainText(key[valueStart:end.keyOffset]) || !bytes.Equal(key[end.keyOffset:], l.key[end.keyOffset:]) {
			return false
		}
		text := l.text[end.textOffset-len(`"`)-(end.keyOffset-start):]
		for offset, character := range key[start:end.keyOffset] {
			l.key[start+offset], text[offset] = character, character
		}
		return true
	}
	return false
}

// printKey returns the labels of key, each after a comma. The result is valid until the next call.
func (l *labelText) printKey(key []byte) []byte {
	if l.patchValue(key) {
		return l.text
	}
	var shared labelEnd
	count := 0
	for ; count < len(l.ends); count++ {
		end := l.ends[count]
		if end.keyOffset > len(key) || !bytes.Equal(key[shared.keyOffset:end.keyOffset], l.key[shared.keyOffset:end.keyOffset]) {
			break
		}
		shared = end
	}
	l.key = append(l.key[:shared.keyOffset], key[shared.keyOffset:]...)
	l.text = l.text[:shared.textOffset]
	l.ends = l.ends[:count]
	for name, value, rest, ok := row.CutLabel(key[shared.keyOffset:]); ok; name, value, rest, ok = row.CutLabel(rest) {
		l.text = AppendJSONString(append(AppendJSONString(append(l.text, ','), name), ':'), value)
		end := labelEnd{keyOffset: len(key) - len(rest), textOffset: len(l.text)}
		if isPlainText(value) {
			end.plainBytes = len(value)
		}
		l.ends = append(l.ends, end)
	}
	return l.text
}

func (w *jsonWriter) endSeries() error {
	for index := range w.columns {
		pending := &w.columns[index]
		w.buffer = append(w.buffer, pending.prefix...)
		if w.table.Compressor != nil {
			hintPhrase(w.table.Compressor, firstColumnPhrase+uint64(index), len(w.buffer)-len(pending.prefix), len(w.buffer))
		}
		if pending.spill.SizeBytes() > 0 {
			if _, err := io.Copy(w.output, pending.spill.NewReader()); err != nil {
				return err
			}
			pending.spill.Close()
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
		w.columns[index].spill.Close()
	}
	if text := w.columns[0].text; cap(text) <= flushBytes {
		w.firstColumnText = text
	}
	w.printer.dropLargeBuffers()
	w.output.Close()
}

func (c *pendingColumn) spillText() error {
	err := c.spill.Append(c.text, spool.MaxTotalBytes)
	c.text = c.text[:0]
	if errors.Is(err, spool.ErrLimit) {
		return fmt.Errorf("%w: %w", query.ErrLimit, err)
	}
	return err
}

// appendJSONCell appends the value at index of column, whose kind and bits are given.
func appendJSONCell(dst []byte, kind row.Kind, bits uint64, column *codec.Column, index int) []byte {
	if magnitude, scale, ok := splitShortDecimal(kind, bits); ok {
		return appendShortDecimal(appendSign(dst, bits), magnitude, int(scale))
	}
	switch {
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

// splitShortDecimal recognizes the values that putShortDecimal takes, after their sign. It treats integers like decimals, to save a branch.
func splitShortDecimal(kind row.Kind, bits uint64) (magnitude uint64, scale uint, ok bool) {
	sign := uint64(int64(bits) >> 63)
	magnitude = bits ^ sign - sign
	scale = uint(kind)
	if kind == row.KindInt {
		scale = 0
	}
	return magnitude, scale, scale <= 6 && magnitude < 1e8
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
