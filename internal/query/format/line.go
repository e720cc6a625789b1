package format

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// absentMeasurement stands in for the measurement that line protocol requires.
const absentMeasurement = "_"

// These comments tell the importer whether absentMeasurement in the following lines is a stand-in or a name.
const (
	absentMeasurementComment  = "# CONTEXT-ABSENT-MEASUREMENT:" + absentMeasurement + "\n"
	literalMeasurementComment = "# CONTEXT-ABSENT-MEASUREMENT:\n"
)

// escapes maps a character to the one that follows a backslash in its place, or to 0.
type escapes [256]byte

var (
	measurementEscapes = escapes{',': ',', ' ': ' '}
	nameEscapes        = escapes{',': ',', ' ': ' ', '=': '='}
	quotedKeyEscapes   = escapes{',': ',', ' ': ' ', '=': '=', '"': '"'}
	stringEscapes      = escapes{'"': '"', '\\': '\\'} // A string holds control characters as they are.
)

// lineWriter writes one line of InfluxDB line protocol per row.
type lineWriter struct {
	*output
	table       Table
	ordinal     int
	key, prefix []byte // prefix is the measurement and tags of key.
	fieldPrefix []byte // Precedes the name of each column.
	lastComment string
	// isQuoteAmbiguous means that the last string has a newline and a final equals sign. A parser takes its closing quote for an
	// opening one, and its content for lines, unless the next quote opens a string too. See linesplit.IsOpeningQuote.
	isQuoteAmbiguous bool
}

func newLineWriter(destination *output, table Table) Writer {
	return &lineWriter{output: destination, table: table}
}

func (w *lineWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	if series.Ordinal != w.ordinal {
		if err := w.beginSeries(series); err != nil {
			return err
		}
	}
	for index, timestamp := range timestamps {
		if w.isQuoteAmbiguous && (bytes.IndexByte(w.prefix, '"') >= 0 || bytes.IndexByte(w.fieldPrefix, '"') >= 0) {
			return fmt.Errorf("%w: line protocol cannot express the quote in %.64q %.64q after a string with a newline and a final =; use the format csv or parquet",
				query.ErrInvalid, w.prefix, w.fieldPrefix)
		}
		line := w.buffer
		separator := byte(' ')
		line = append(line, w.prefix...)
		for column := range columns {
			kind, bits := w.table.readCell(columns, column, index)
			if kind == KindMissing {
				continue
			}
			line = append(append(line, separator), w.fieldPrefix...)
			separator = ','
			if len(w.table.Columns) > 0 {
				line = append(line, w.table.Columns[column].Name...)
			}
			switch line = append(line, '='); kind {
			case row.KindString:
				text := columns[column].Value(index).Text
				line = append(appendEscaped(append(line, '"'), text, &stringEscapes), '"')
				w.isQuoteAmbiguous = bytes.HasSuffix(text, []byte{'='}) && bytes.IndexByte(text, '\n') >= 0
			case row.KindInt:
				line = append(appendNumber(line, kind, bits), 'i')
			case row.KindUint:
				line = append(appendNumber(line, kind, bits), 'u')
			default:
				line = appendNumber(line, kind, bits)
			}
		}
		if separator == ' ' { // A line needs a field.
			continue
		}
		w.buffer = appendTimestamp(append(line, ' '), w.table.scaleTimestamp(timestamp))
		w.buffer = append(w.buffer, '\n')
		if err := w.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// checkLineName fails for a name or tag value that line protocol would turn into another.
func checkLineName(text []byte, isMeasurement bool) error {
	isExpressible := !bytes.HasSuffix(text, []byte{'\\'}) && (!isMeasurement || !bytes.HasPrefix(text, []byte{'#'}) && !bytes.HasPrefix(text, []byte(byteOrderMark)))
	for _, character := range text {
		isExpressible = isExpressible && character >= ' ' && character != 0x7f
	}
	if !isExpressible {
		return fmt.Errorf("%w: line protocol cannot express the name %.64q; use the format csv or parquet", query.ErrInvalid, text)
	}
	return nil
}

func (w *lineWriter) beginSeries(series *query.Series) error {
	if err := checkLineName(series.Name, false); err != nil {
		return err
	}
	keyEscapes := &nameEscapes
	if bytes.Contains(series.Name, []byte(`\"`)) { // A parser would remove that backslash.
		keyEscapes = &quotedKeyEscapes
	}
	w.ordinal, w.fieldPrefix = series.Ordinal, appendEscaped(w.fieldPrefix[:0], series.Name, keyEscapes)
	if len(w.table.Columns) > 0 && len(series.Name) > 0 {
		w.fieldPrefix = append(w.fieldPrefix, '_')
	}
	if len(w.prefix) > 0 && bytes.Equal(w.key, series.Key) {
		return nil
	}
	w.key = append(w.key[:0], series.Key...)
	w.prefix = appendEscaped(w.prefix[:0], row.FindLabel(w.key, row.MeasurementLabel), &measurementEscapes)
	switch string(w.prefix) {
	case "":
		w.prefix = append(w.prefix, absentMeasurement...)
		w.writeComment(absentMeasurementComment)
	case absentMeasurement:
		w.writeComment(literalMeasurementComment)
	}
	for name, value, rest, ok := row.CutLabel(w.key); ok; name, value, rest, ok = row.CutLabel(rest) {
		if err := cmp.Or(checkLineName(name, false), checkLineName(value, string(name) == row.MeasurementLabel)); err != nil {
			return err
		}
		if string(name) != row.MeasurementLabel && len(value) > 0 { // A tag cannot be empty, but a state can.
			w.prefix = appendEscaped(append(appendEscaped(append(w.prefix, ','), name, &nameEscapes), '='), value, &nameEscapes)
		}
	}
	return nil
}

// writeComment writes comment unless it is already in force.
func (w *lineWriter) writeComment(comment string) {
	if comment != w.lastComment {
		w.buffer = append(w.buffer, comment...)
		w.lastComment = comment
	}
}

func appendEscaped(dst, text []byte, table *escapes) []byte {
	for _, character := range text {
		if replacement := table[character]; replacement != 0 {
			dst = append(dst, '\\', replacement)
		} else {
			dst = append(dst, character)
		}
	}
	return dst
}
