package format

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// typeNames holds the cells of the CSV column "type".
var typeNames = [...]string{row.TypeFloat: "float", row.TypeInt: "int", row.TypeUint: "uint", row.TypeBool: "bool", row.TypeString: "string"}

// csvWriter writes one line per row, with one column per label.
type csvWriter struct {
	*output
	table       Table
	ordinal     int
	labelValues [][]byte
	prefix      []byte // The label cells of the current series, each before a comma.
	// The series of one source share key, and the cells before and after that of the name.
	key, cellsBeforeName, cellsAfterName []byte
	hasKey                               bool
	nameColumn                           int // -1 if there is none.
}

func newCSVWriter(destination *output, table Table) Writer {
	w := &csvWriter{output: destination, table: table, labelValues: make([][]byte, len(table.LabelNames))}
	w.nameColumn = slices.Index(table.LabelNames, row.FieldLabel)
	for _, name := range table.LabelNames {
		w.buffer = append(AppendCSVText(w.buffer, []byte(table.nameLabelColumn(name))), ',')
	}
	w.buffer = append(w.buffer, table.namePositionColumn()...)
	if len(table.Columns) == 0 {
		w.buffer = append(w.buffer, ",value,type"...)
	}
	for _, column := range table.Columns {
		w.buffer = append(append(w.buffer, ','), column.Name...)
	}
	w.buffer = append(w.buffer, '\n')
	return w
}

func (w *csvWriter) beginSeries(series *query.Series) error {
	if !w.hasKey || !bytes.Equal(w.key, series.Key) || w.nameColumn < 0 {
		if err := w.table.spreadLabels(w.labelValues, series); err != nil {
			return err
		}
		w.key = append(w.key[:0], series.Key...)
		w.hasKey = true
		w.cellsBeforeName = appendCSVCells(w.cellsBeforeName[:0], w.labelValues[:max(w.nameColumn, 0)])
		w.cellsAfterName = appendCSVCells(w.cellsAfterName[:0], w.labelValues[w.nameColumn+1:])
	}
	w.ordinal = series.Ordinal
	w.prefix = append(w.prefix[:0], w.cellsBeforeName...)
	if w.nameColumn >= 0 {
		w.prefix = append(AppendCSVText(w.prefix, series.Name), ',')
	}
	w.prefix = append(w.prefix, w.cellsAfterName...)
	return nil
}

// appendCSVCells appends each text before a comma.
func appendCSVCells(dst []byte, texts [][]byte) []byte {
	for _, text := range texts {
		dst = append(AppendCSVText(dst, text), ',')
	}
	return dst
}

func (w *csvWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	if series.Ordinal != w.ordinal {
		if err := w.beginSeries(series); err != nil {
			return err
		}
	}
	for index, timestamp := range timestamps {
		line := w.table.appendPosition(append(w.buffer, w.prefix...), timestamp)
		for column := range columns {
			line = w.table.appendCSVCell(append(line, ','), columns, column, index)
		}
		if len(w.table.Columns) == 0 {
			line = append(append(line, ','), typeNames[columns[0].Kinds[index].Type()]...)
		}
		line = append(line, '\n')
		w.buffer = line
		if err := w.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// appendPosition appends the cell of the timestamp or bin.
func (t *Table) appendPosition(dst []byte, timestamp int64) []byte {
	if t.ComputeBinCenter != nil {
		return t.appendBinCenter(dst, timestamp)
	}
	return appendTimestamp(dst, t.scaleTimestamp(timestamp))
}

func (t *Table) appendCSVCell(dst []byte, columns []codec.Column, column, index int) []byte {
	switch kind, bits := t.readCell(columns, column, index); {
	case kind == KindMissing:
		return dst
	case kind == row.KindString:
		return AppendCSVText(dst, columns[column].Value(index).Text)
	case !isNonFinite(kind, bits):
		return appendNumber(dst, kind, bits)
	case len(t.Columns) == 0 && isUnusualNaN(kind, bits):
		return appendNaNBits(dst, bits)
	default:
		return AppendCSVText(dst, appendNumber(nil, kind, bits)) // "+Inf" and "-Inf" would be formulas.
	}
}

// isUnusualNaN reports a NaN, such as a staleness marker, that the text "NaN" would not restore.
func isUnusualNaN(kind row.Kind, bits uint64) bool {
	return kind == row.KindFloat64 && math.IsNaN(math.Float64frombits(bits)) && bits != math.Float64bits(math.NaN())
}

func appendNaNBits(dst []byte, bits uint64) []byte { return fmt.Appendf(dst, "NaN(0x%016x)", bits) }

// AppendCSVText appends a text cell. Text that a spreadsheet might evaluate gets
// a leading apostrophe, and so does text that starts with one, so UnguardText can undo it.
func AppendCSVText(dst, text []byte) []byte {
	// A semicolon or tab is quoted too, since it separates cells in some locales.
	needsQuotes := bytes.ContainsAny(text, "\",;\t\r\n")
	if needsQuotes {
		dst = append(dst, '"')
	}
	if NeedsGuard(text) {
		dst = append(dst, '\'')
	}
	if !needsQuotes {
		return append(dst, text...)
	}
	return append(append(dst, bytes.ReplaceAll(text, []byte(`"`), []byte(`""`))...), '"')
}

// NeedsGuard reports whether this package's CSV has an apostrophe before text.
func NeedsGuard(text []byte) bool {
	trimmed := bytes.TrimLeft(text, " ")
	return len(trimmed) > 0 && strings.IndexByte("=+-@\t\r\n'", trimmed[0]) >= 0
}

// byteOrderMark is dropped by a reader at the start of a file.
const byteOrderMark = "\ufeff"

// UnguardText returns the original text of a cell of this package's CSV.
func UnguardText(cell string) string { return strings.TrimPrefix(cell, "'") }
