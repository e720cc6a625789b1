package format

import (
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// A row group is held in memory, and ends at whichever limit comes first.
const (
	maxRowGroupCells     = 4 << 20
	maxRowGroupTextBytes = 8 << 20
	// minBatchRows is the number of rows collected before they go to the library, whose calls are costly.
	minBatchRows = 1024
)

// ParquetLayoutKey is the file metadata key whose value is the version of the layout.
const ParquetLayoutKey = "sensorlog.layout"

// parquetWriter writes one column per label, the timestamp, and then the
// table's columns or, for readings, one optional column per value type.
type parquetWriter struct {
	*output
	table  Table
	writer *parquet.GenericWriter[any]
	// batch has the pending cells of each column, in the order above.
	// leafIndexes has the index of each in the schema, which is sorted by name.
	batch       [][]parquet.Value
	leafIndexes []int

	ordinal                  int
	labelValues              [][]byte
	groupRowCount, textBytes int
}

func newParquetWriter(destination *output, table Table) Writer {
	unit := parquet.Nanosecond
	switch table.Precision {
	case 1e3:
		unit = parquet.Microsecond
	case 1e6, 1e9: // Parquet has no unit of seconds.
		unit = parquet.Millisecond
	}
	var names []string
	group := parquet.Group{}
	addColumn := func(name string, node parquet.Node) { names, group[name] = append(names, name), node }
	for _, name := range table.LabelNames {
		addColumn(nameLabelColumn(name), parquet.Optional(parquet.Encoded(parquet.String(), &parquet.RLEDictionary)))
	}
	addColumn("timestamp", parquet.Encoded(parquet.Timestamp(unit), &parquet.DeltaBinaryPacked))
	if len(table.Columns) == 0 {
		for valueType, node := range []parquet.Node{
			row.TypeFloat: parquet.Leaf(parquet.DoubleType), row.TypeInt: parquet.Int(64), row.TypeUint: parquet.Uint(64),
			row.TypeBool: parquet.Leaf(parquet.BooleanType), row.TypeString: parquet.String(),
		} {
			addColumn("value_"+typeNames[valueType], parquet.Optional(node))
		}
	}
	for _, column := range table.Columns {
		nodes := [...]parquet.Node{ColumnFloat: parquet.Leaf(parquet.DoubleType), ColumnInt: parquet.Int(64), ColumnTimestamp: parquet.Timestamp(unit)}
		addColumn(column.Name, parquet.Optional(nodes[column.Type]))
	}
	schema := parquet.NewSchema("sensorlog", group)
	w := &parquetWriter{
		output: destination, table: table, batch: make([][]parquet.Value, len(names)), labelValues: make([][]byte, len(table.LabelNames)),
		writer: parquet.NewGenericWriter[any](destination, schema, parquet.Compression(&parquet.Zstd), parquet.KeyValueMetadata(ParquetLayoutKey, "1")),
	}
	for _, name := range names {
		leaf, _ := schema.Lookup(name)
		w.leafIndexes = append(w.leafIndexes, leaf.ColumnIndex)
	}
	return w
}

func (w *parquetWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	if series.Ordinal != w.ordinal {
		// The batch refers to the labels after this call has returned.
		owned := query.Series{Key: slices.Clone(series.Key), Name: slices.Clone(series.Name)}
		if err := w.table.spreadLabels(w.labelValues, &owned); err != nil {
			return err
		}
		w.ordinal = series.Ordinal
		w.textBytes += len(series.Key)
	}
	for column, value := range w.labelValues {
		cell := w.makeCell(column, parquet.ByteArrayValue(value), value != nil)
		for range timestamps {
			w.batch[column] = append(w.batch[column], cell)
		}
	}
	timeColumn := len(w.labelValues)
	for index, timestamp := range timestamps {
		w.batch[timeColumn] = append(w.batch[timeColumn], w.convertTimestamp(timestamp).Level(0, 0, w.leafIndexes[timeColumn]))
		for column := timeColumn + 1; column < len(w.batch); column++ {
			cell, isPresent := w.convertCell(columns, column-timeColumn-1, index)
			w.batch[column] = append(w.batch[column], w.makeCell(column, cell, isPresent))
		}
	}
	if len(w.batch[timeColumn]) < minBatchRows && w.textBytes < maxRowGroupTextBytes {
		return nil
	}
	return w.writeBatch()
}

func (w *parquetWriter) makeCell(column int, value parquet.Value, isPresent bool) parquet.Value {
	if !isPresent {
		return parquet.NullValue().Level(0, 0, w.leafIndexes[column])
	}
	return value.Level(0, 1, w.leafIndexes[column])
}

func (w *parquetWriter) convertTimestamp(timestamp int64) parquet.Value {
	scaled := w.table.scaleTimestamp(timestamp)
	if w.table.Precision == 1e9 {
		scaled *= 1000
	}
	return parquet.Int64Value(scaled)
}

// convertCell returns row index of the value column with the given ordinal.
func (w *parquetWriter) convertCell(columns []codec.Column, ordinal, index int) (cell parquet.Value, isPresent bool) {
	if len(w.table.Columns) > 0 {
		switch value := columns[ordinal].Value(index); {
		case value.Kind == KindMissing:
			return cell, false
		case w.table.Columns[ordinal].Type == ColumnTimestamp:
			return w.convertTimestamp(int64(value.Bits)), true
		case w.table.Columns[ordinal].Type == ColumnInt:
			return parquet.Int64Value(int64(value.Bits)), true
		default:
			return parquet.DoubleValue(value.Float64()), true
		}
	}
	if columns[0].Kinds[index].Type() != row.Type(ordinal) {
		return cell, false
	}
	switch value := columns[0].Value(index); row.Type(ordinal) {
	case row.TypeFloat:
		return parquet.DoubleValue(value.Float64()), true
	case row.TypeBool:
		return parquet.BooleanValue(value.Bits != 0), true
	case row.TypeString:
		w.textBytes += len(value.Text)
		return parquet.ByteArrayValue(slices.Clone(value.Text)), true
	default:
		return parquet.Int64Value(int64(value.Bits)), true
	}
}

func (w *parquetWriter) writeBatch() error {
	w.groupRowCount += len(w.batch[0])
	for column, cells := range w.batch {
		if _, err := w.writer.ColumnWriters()[w.leafIndexes[column]].WriteRowValues(cells); err != nil {
			return err
		}
		w.batch[column] = cells[:0]
	}
	if w.groupRowCount*len(w.batch) < maxRowGroupCells && w.textBytes < maxRowGroupTextBytes {
		return nil
	}
	w.groupRowCount, w.textBytes = 0, 0
	return w.writer.Flush()
}

func (w *parquetWriter) Finish() error {
	if err := w.writeBatch(); err != nil {
		return err
	}
	if err := w.writer.Close(); err != nil {
		return err
	}
	return w.output.Finish()
}
