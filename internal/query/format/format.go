// Package format writes query results as JSON, CSV, line protocol, Parquet or Arrow.
// docs/queries.md describes each layout.
package format

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
)

// KindMissing marks a cell without a value in a column passed to WriteRows.
const KindMissing = row.KindString + 1

// ErrUnknownLabel means that a series has a label that Table.LabelNames lacks.
var ErrUnknownLabel = errors.New("a new label appeared during the query; repeat it")

// Table describes a result. Each row has a series, a timestamp and one cell per column.
type Table struct {
	// Columns is empty for readings, which have one cell of any type.
	Columns []Column
	// LabelNames lists every label that occurs, if Format.NeedsLabelNames.
	LabelNames []string
	// Precision is the unit of written timestamps in nanoseconds: 1, 1e3, 1e6 or 1e9.
	Precision int64
	// ComputeBinCenter, unless nil, turns each timestamp into the center of a bin, which is written in its place. Line protocol lacks that.
	ComputeBinCenter func(int64) float64
	// Compressor, unless nil, compresses each piece that the sink gets. The writer gives it hints.
	Compressor *gzipstream.Encoder
	// TextCache, unless nil, supplies the JSON of latest readings. It gains only if the sink sends a zerocopy.Buffer without a copy.
	TextCache *TextCache
	// IsWide gives one row per source and timestamp, if Format.HasWideLayout.
	IsWide bool
	// Resources is nil for a writer without limits.
	Resources Resources
}

// Resources gives a writer cores and memory. query.OutputResources implements it.
type Resources interface {
	RunPaced(work func() error) error
	GrowBuffers(sizeBytes int) error
	ReserveMemory(sizeBytes int) error
}

type unlimitedResources struct{}

func (unlimitedResources) RunPaced(work func() error) error { return work() }
func (unlimitedResources) GrowBuffers(int) error            { return nil }
func (unlimitedResources) ReserveMemory(int) error          { return nil }

// Column is a numeric column.
type Column struct {
	Name string
	Type ColumnType
}

// ColumnType is the type of a Column in a format with a schema.
type ColumnType uint8

// The column types.
const (
	ColumnFloat ColumnType = iota
	ColumnInt
	ColumnTimestamp // Integer nanoseconds, written in Table.Precision.
)

// Writer writes one result. Its methods must not be called concurrently.
type Writer interface {
	// WriteRows writes a chunk of a series. Chunks of one series must be consecutive.
	WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error
	// Finish completes the result.
	Finish() error
	// Close releases the writer's resources. It does not complete the result.
	Close()
}

// NewReadingsVisitor returns a visitor that writes to writer.
func NewReadingsVisitor(writer Writer) query.ReadingsVisitor {
	columns := make([]codec.Column, 1)
	return func(series *query.Series, timestamps []int64, values *codec.Column) error {
		columns[0] = *values
		return writer.WriteRows(series, timestamps, columns)
	}
}

// latestWriter is a Writer that takes the latest readings of a source together.
type latestWriter interface {
	writeLatest(*query.LatestReadings) error
}

// NewLatestVisitor returns a visitor that writes to writer, which must get no other rows.
func NewLatestVisitor(writer Writer) query.LatestVisitor {
	if direct, ok := writer.(latestWriter); ok {
		return direct.writeLatest
	}
	visit := NewReadingsVisitor(writer)
	return func(readings *query.LatestReadings) error { return readings.VisitSeries(visit) }
}

// A Sink receives the bytes of a result, in pieces. It gets the first one once 512 KiB, or all, are known.
type Sink = func(data []byte, isLast bool) error

// Format is one output format.
type Format struct {
	Name, ContentType string
	NeedsLabelNames   bool // The format has one column per label.
	BufferBytes       int  // The memory of a writer, beyond its output buffer.
	newWriter         func(*output, Table) Writer
	newWideEncoder    func(*wideWriter) (wideEncoder, error)
}

// HasWideLayout reports whether the format takes Table.IsWide.
func (f Format) HasWideLayout() bool { return f.newWideEncoder != nil }

// ParquetContentType is that of the one format that is compressed by itself.
const ParquetContentType = "application/vnd.apache.parquet"

// CompactName is that of the one format that takes only latest readings.
const CompactName = "compact"

var formats = []Format{
	{"json", "application/json", false, 0, newJSONWriter, nil},
	{CompactName, "application/json", false, 0, newCompactWriter, nil},
	{"csv", "text/csv; charset=utf-8", true, 0, newCSVWriter, newWideCSVEncoder},
	{"line", "text/plain; charset=utf-8", false, 0, newLineWriter, nil},
	{"parquet", ParquetContentType, true, 2 << 20, parquetFormat.newLongWriter, parquetFormat.newWideEncoder},
	{"arrow", ArrowContentType, true, 4 << 20, arrowFormat.newLongWriter, arrowFormat.newWideEncoder},
}

// Lookup returns the format with the given name.
func Lookup(name string) (Format, error) {
	if index := slices.IndexFunc(formats, func(candidate Format) bool { return candidate.Name == name }); index >= 0 {
		return formats[index], nil
	}
	return Format{}, fmt.Errorf("unknown format %.50q, expected json, compact, csv, line, parquet or arrow", name)
}

// NewWriter starts a result.
func (f Format) NewWriter(sink Sink, table Table) Writer {
	result := outputPool.Get().(*output)
	result.sink, result.scratch.printer.Compressor = sink, table.Compressor
	if table.Resources == nil {
		table.Resources = unlimitedResources{}
	}
	if table.IsWide {
		return newWideWriter(result, table, f.newWideEncoder)
	}
	return f.newWriter(result, table)
}

// flushBytes is the size of a piece. Each wakes the client, and a larger one would leave the processor's cache.
const flushBytes = 512 << 10

// output buffers the bytes of a result. Writers append to buffer directly.
type output struct {
	sink     Sink
	hasPiece bool // The sink has been called.
	buffer   []byte
	scratch  jsonScratch
}

var outputPool = sync.Pool{New: func() any { return &output{} }}

func (o *output) flushIfFull() error {
	if len(o.buffer) < flushBytes {
		return nil
	}
	return o.flush()
}

func (o *output) flush() error {
	data := o.buffer
	o.buffer, o.hasPiece = o.buffer[:0], true
	if len(data) == 0 {
		return nil
	}
	return o.sink(data, false)
}

// writeBuffer writes text without its first skippedBytes. The sink gets the extents themselves, unless the result is still short.
func (o *output) writeBuffer(text *zerocopy.Buffer, skippedBytes int) (err error) {
	isShort := !o.hasPiece && len(o.buffer)+text.SizeBytes-skippedBytes < flushBytes
	if !isShort {
		err = o.flush()
	}
	for _, extent := range text.Extents {
		data := extent[min(skippedBytes, len(extent)):]
		skippedBytes -= len(extent) - len(data)
		if isShort {
			o.buffer = append(o.buffer, data...)
		} else if err == nil {
			err = o.sink(data, false)
		}
	}
	return err
}

func (o *output) Write(data []byte) (int, error) {
	o.buffer = append(o.buffer, data...)
	return len(data), o.flushIfFull()
}

func (o *output) Finish() error { return o.sink(o.buffer, true) }

func (o *output) Close() {
	if cap(o.buffer) <= 2*flushBytes {
		o.sink, o.scratch.printer.Compressor = nil, nil
		o.buffer, o.hasPiece = o.buffer[:0], false
		outputPool.Put(o)
	}
}

// scaleTimestamp converts nanoseconds to the table's precision, rounding down.
func (t *Table) scaleTimestamp(timestamp int64) int64 {
	if t.Precision == 1 {
		return timestamp
	}
	scaled := timestamp / t.Precision
	if timestamp%t.Precision < 0 {
		scaled--
	}
	return scaled
}

// readCell returns the kind and bits to write for one cell. It is not a row.Value, whose copies cost more than its digits.
func (t *Table) readCell(columns []codec.Column, column, index int) (row.Kind, uint64) {
	bits := columns[column].Bits[index]
	if column < len(t.Columns) && t.Columns[column].Type == ColumnTimestamp {
		bits = uint64(t.scaleTimestamp(int64(bits)))
	}
	return columns[column].Kinds[index], bits
}

// LabelPrefix precedes the column name of a label that would otherwise be mistaken for another column.
const LabelPrefix = "label:"

// reservedColumns lists every column that is not a label, in all formats and results.
var reservedColumns = append([]string{
	"timestamp", "end", "value", "type", "value_float", "value_int", "value_uint", "value_bool", "value_string",
}, aggregate.ListFunctionNames()...)

// binColumn replaces the column timestamp in a result with bins.
const binColumn = "bin"

// namePositionColumn returns the name of the column that follows the labels.
func (t *Table) namePositionColumn() string {
	if t.ComputeBinCenter != nil {
		return binColumn
	}
	return "timestamp"
}

func (t *Table) appendBinCenter(dst []byte, bin int64) []byte {
	return appendNumber(dst, row.KindFloat64, math.Float64bits(t.ComputeBinCenter(bin)))
}

// nameLabelColumn also avoids the columns that only some results have, such as p50.
func (t *Table) nameLabelColumn(label string) string {
	if label == t.namePositionColumn() || slices.ContainsFunc(t.Columns, func(column Column) bool { return column.Name == label }) ||
		slices.Contains(reservedColumns, label) || strings.HasPrefix(label, LabelPrefix) || strings.HasPrefix(label, byteOrderMark) {
		return LabelPrefix + label
	}
	return label
}

// spreadLabels sets values[i] to the series' label LabelNames[i], or to nil.
func (t *Table) spreadLabels(values [][]byte, series *query.Series) error {
	clear(values)
	set := func(name string, value []byte) error {
		index := slices.Index(t.LabelNames, name)
		if index < 0 {
			return ErrUnknownLabel
		}
		values[index] = value
		return nil
	}
	for name, value, rest, ok := row.CutLabel(series.Key); ok; name, value, rest, ok = row.CutLabel(rest) {
		if err := set(string(name), value); err != nil {
			return err
		}
	}
	if len(series.Name) == 0 {
		return nil
	}
	return set(row.FieldLabel, series.Name)
}
