package format

import (
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxBatchBytes is the size from which a batch is complete. Encoding one takes less than a slice of the scheduler.
const maxBatchBytes = 256 << 10

// cellType is the type of a column of Arrow or Parquet.
type cellType uint8

const (
	cellFloat  = cellType(row.TypeFloat)
	cellInt    = cellType(row.TypeInt)
	cellUint   = cellType(row.TypeUint)
	cellBool   = cellType(row.TypeBool)
	cellString = cellType(row.TypeString)
	cellTime   = cellString + 1
	cellLabel  = cellString + 2
)

var cellTypesByColumnType = [...]cellType{ColumnFloat: cellFloat, ColumnInt: cellInt, ColumnTimestamp: cellTime}

type columnSchema struct {
	name       string
	cellType   cellType
	isRequired bool
}

// rowSpan is a non-empty range of a batch's rows.
type rowSpan struct{ start, end int32 }

// batchColumn holds the cells that are not null, so a null or a repeated label costs nothing.
type batchColumn struct {
	spans []rowSpan
	// words has the bits of each value. For a string, and for each span of a label, it has the end offset in text.
	words []uint64
	text  []byte
}

// batch is a sequence of rows, by column.
type batch struct {
	columns             []batchColumn
	rowCount, sizeBytes int
}

func (b *batch) reset() {
	for index := range b.columns {
		column := &b.columns[index]
		*column = batchColumn{column.spans[:0], column.words[:0], column.text[:0]}
	}
	b.rowCount, b.sizeBytes = 0, 0
}

// getText returns the string or label that belongs to words[index].
func (c *batchColumn) getText(index int) []byte {
	if index == 0 {
		return c.text[:c.words[0]]
	}
	return c.text[c.words[index-1]:c.words[index]]
}

func (c *batchColumn) appendText(text []byte) {
	c.text = append(c.text, text...)
	c.words = append(c.words, uint64(len(c.text)))
}

func (c *batchColumn) countValues() (count int) {
	for _, span := range c.spans {
		count += int(span.end - span.start)
	}
	return count
}

// viewWords returns the memory of words as another type.
func viewWords[Target, Source int64 | uint64 | float64](words []Source) []Target {
	return unsafe.Slice((*Target)(unsafe.Pointer(unsafe.SliceData(words))), cap(words))[:len(words)]
}

// batchEncoder is a format with typed columns.
type batchEncoder interface {
	// writeBatch takes over full, and returns an empty batch.
	writeBatch(full *batch) (*batch, error)
	// finish takes the last batch, which may be empty.
	finish(last *batch) error
}

// batchFormat describes a batchEncoder.
type batchFormat struct {
	newEncoder func(*output, *Table, []columnSchema) batchEncoder
	// A batch is complete at maxRows, or at maxCells including the nulls.
	maxRows, maxCells int
	// coarsestUnit is that of its timestamps, in nanoseconds.
	coarsestUnit int64
}

// typeColumns has the index of the column for each row.Type.
type typeColumns [row.TypeString + 1]int

// batcher collects rows for a batchEncoder. Its columns are the labels, the timestamp or bin, and then the values.
type batcher struct {
	table       *Table
	schema      []columnSchema
	batch       *batch
	encoder     batchEncoder
	maxRows     int
	unitFactor  int64 // Converts from Table.Precision to the unit of the format.
	labelValues [][]byte
}

func (f *batchFormat) newBatcher(destination *output, table *Table, labelColumns []string, values []columnSchema) *batcher {
	var schema []columnSchema
	for _, name := range labelColumns {
		schema = append(schema, columnSchema{name: name, cellType: cellLabel})
	}
	position := columnSchema{table.namePositionColumn(), cellTime, true}
	if table.ComputeBinCenter != nil {
		position.cellType = cellFloat
	}
	schema = append(append(schema, position), values...)
	return &batcher{
		table: table, schema: schema, batch: &batch{columns: make([]batchColumn, len(schema))}, encoder: f.newEncoder(destination, table, schema),
		maxRows: min(f.maxRows, f.maxCells/len(schema)), unitFactor: max(1, table.Precision/f.coarsestUnit), labelValues: make([][]byte, len(labelColumns)),
	}
}

// addSpan marks count rows of column as not null.
func (b *batcher) addSpan(column *batchColumn, start, count int, mayExtend bool) (isExtended bool) {
	if last := len(column.spans) - 1; mayExtend && last >= 0 && int(column.spans[last].end) == start {
		column.spans[last].end += int32(count)
		return true
	}
	column.spans = append(column.spans, rowSpan{int32(start), int32(start + count)})
	b.batch.sizeBytes += int(unsafe.Sizeof(rowSpan{}))
	return false
}

func (b *batcher) scaleTimestamps(words []uint64) {
	for index := 0; b.table.Precision != 1 && index < len(words); index++ {
		words[index] = uint64(b.table.scaleTimestamp(int64(words[index])) * b.unitFactor)
	}
}

// addRows adds rows with b.labelValues and without values, and returns the index of the first.
func (b *batcher) addRows(timestamps []int64) (firstRow int) {
	firstRow = b.batch.rowCount
	for index, value := range b.labelValues {
		column := &b.batch.columns[index]
		if value == nil {
			continue
		}
		isRepeated := len(column.words) > 0 && string(column.getText(len(column.words)-1)) == string(value)
		if !b.addSpan(column, firstRow, len(timestamps), isRepeated) {
			column.appendText(value)
			b.batch.sizeBytes += 8 + len(value)
		}
	}
	column := &b.batch.columns[len(b.labelValues)]
	b.addSpan(column, firstRow, len(timestamps), true)
	column.words = append(column.words, viewWords[uint64](timestamps)...)
	if b.table.ComputeBinCenter == nil {
		b.scaleTimestamps(column.words[firstRow:])
	} else {
		for index, bin := range timestamps {
			column.words[firstRow+index] = math.Float64bits(b.table.ComputeBinCenter(bin))
		}
	}
	b.batch.rowCount += len(timestamps)
	b.batch.sizeBytes += 8 * len(timestamps)
	return firstRow
}

// addCells puts the values [start, end) into consecutive rows from firstRow on, each in the column of its type.
func (b *batcher) addCells(targets *typeColumns, firstRow int, values *codec.Column, start, end int) {
	minKind, maxKind := values.FindKindRange(start, end)
	for runStart, runEnd := start, end; runStart < end; runStart = runEnd {
		valueType := values.Kinds[runStart].Type()
		if minKind.Type() != maxKind.Type() {
			for runEnd = runStart + 1; runEnd < end && values.Kinds[runEnd].Type() == valueType; {
				runEnd++
			}
		}
		if valueType != typeAbsent {
			run := codec.Column{Kinds: values.Kinds[runStart:runEnd], Bits: values.Bits[runStart:runEnd], Text: values.Text}
			b.addRun(targets[valueType], firstRow+runStart-start, &run)
		}
	}
}

func (b *batcher) addRun(columnIndex, firstRow int, run *codec.Column) {
	column := &b.batch.columns[columnIndex]
	b.addSpan(column, firstRow, run.Len(), true)
	textBytes := len(column.text)
	switch cellType := b.schema[columnIndex].cellType; cellType {
	case cellFloat:
		column.words = viewWords[uint64](run.AppendFloats(viewWords[float64](column.words)))
	case cellString:
		for index := range run.Len() {
			column.appendText(run.Value(index).Text)
		}
	default:
		if column.words = append(column.words, run.Bits...); cellType == cellTime {
			b.scaleTimestamps(column.words[len(column.words)-run.Len():])
		}
	}
	b.batch.sizeBytes += 8*run.Len() + len(column.text) - textBytes
}

func (b *batcher) flushIfFull() (err error) {
	if b.batch.rowCount >= b.maxRows || b.batch.sizeBytes >= maxBatchBytes {
		b.batch, err = b.encoder.writeBatch(b.batch)
	}
	return err
}

// longBatchWriter writes one row per series and timestamp. Readings have one column per value type.
type longBatchWriter struct {
	*output
	batcher *batcher
	targets []typeColumns // For each column passed to WriteRows.
}

func (f *batchFormat) newLongWriter(destination *output, table Table) Writer {
	w := &longBatchWriter{output: destination}
	var labelColumns []string
	for _, name := range table.LabelNames {
		labelColumns = append(labelColumns, table.nameLabelColumn(name))
	}
	var values []columnSchema
	firstValue := len(labelColumns) + 1
	if len(table.Columns) == 0 {
		w.targets = make([]typeColumns, 1)
		for valueType, name := range typeNames {
			w.targets[0][valueType] = firstValue + valueType
			values = append(values, columnSchema{name: "value_" + name, cellType: cellType(valueType)})
		}
	}
	for index, column := range table.Columns {
		w.targets = append(w.targets, selectColumn(firstValue+index))
		values = append(values, columnSchema{name: column.Name, cellType: cellTypesByColumnType[column.Type]})
	}
	w.batcher = f.newBatcher(destination, &table, labelColumns, values)
	return w
}

// selectColumn sends the values of all types to one column.
func selectColumn(index int) typeColumns {
	return typeColumns(slices.Repeat([]int{index}, len(typeColumns{})))
}

func (w *longBatchWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	if err := w.batcher.table.spreadLabels(w.batcher.labelValues, series); err != nil {
		return err
	}
	firstRow := w.batcher.addRows(timestamps)
	for index := range columns {
		w.batcher.addCells(&w.targets[index], firstRow, &columns[index], 0, len(timestamps))
	}
	return w.batcher.flushIfFull()
}

func (w *longBatchWriter) Finish() error { return w.batcher.encoder.finish(w.batcher.batch) }
