package format

import (
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A row group is held in memory, and ends at whichever limit comes first.
const (
	maxRowGroupCells     = 4 << 20
	maxRowGroupTextBytes = 8 << 20
	// minBatchRows is the number of rows collected before they go to the library, whose calls are costly.
	minBatchRows = 1024
)

var parquetCompression = &zstd.Codec{Level: zstd.SpeedFastest}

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
		addColumn(table.nameLabelColumn(name), parquet.Optional(parquet.Encoded(parquet.String(), &parquet.RLEDictionary)))
	}
	if table.ComputeBinCenter != nil {
		addColumn(binColumn, parquet.Leaf(parquet.DoubleType))
	} else {
		addColumn("timestamp", parquet.Encoded(parquet.Timestamp(unit), &parquet.DeltaBinaryPacked))
	}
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
		writer: parquet.NewGenericWriter[any](destination, schema, parquet.Compression(parquetCompression), parquet.KeyValueMetadata(ParquetLayoutKey, "1")),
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
		if value == nil {
			w.repeatCell(column, parquet.NullValue(), 0, len(timestamps))
		} else {
			w.repeatCell(column, parquet.ByteArrayValue(value), 1, len(timestamps))
		}
	}
	timeColumn := len(w.labelValues)
	for _, timestamp := range timestamps {
		position := w.convertTimestamp(timestamp)
		if w.table.ComputeBinCenter != nil {
			position = parquet.DoubleValue(w.table.ComputeBinCenter(timestamp))
		}
		w.batch[timeColumn] = append(w.batch[timeColumn], position.Level(0, 0, w.leafIndexes[timeColumn]))
	}
	for column := timeColumn + 1; column < len(w.batch); column++ {
		cells := w.repeatCell(column, parquet.NullValue(), 0, len(timestamps))
		ordinal := column - timeColumn - 1
		source := &columns[min(ordinal, len(columns)-1)]
		for index, kind := range source.Kinds {
			if len(w.table.Columns) == 0 && kind.Type() == row.Type(ordinal) {
				cells[index] = w.convertReading(source, index).Level(0, 1, w.leafIndexes[column])
			} else if len(w.table.Columns) > 0 && kind != KindMissing {
				cells[index] = w.convertNumber(w.table.Columns[ordinal].Type, kind, source.Bits[index]).Level(0, 1, w.leafIndexes[column])
			}
		}
	}
	if len(w.batch[timeColumn]) < minBatchRows && w.textBytes < maxRowGroupTextBytes {
		return nil
	}
	return w.writeBatch()
}

// repeatCell appends count copies of a cell to a column, and returns them. definitionLevel is 0 for a null.
func (w *parquetWriter) repeatCell(column int, value parquet.Value, definitionLevel, count int) []parquet.Value {
	length := len(w.batch[column])
	w.batch[column] = slices.Grow(w.batch[column], count)[:length+count]
	cells, cell := w.batch[column][length:], value.Level(0, definitionLevel, w.leafIndexes[column])
	for index := range cells {
		cells[index] = cell
	}
	return cells
}

func (w *parquetWriter) convertTimestamp(timestamp int64) parquet.Value {
	scaled := w.table.scaleTimestamp(timestamp)
	if w.table.Precision == 1e9 {
		scaled *= 1000
	}
	return parquet.Int64Value(scaled)
}

func (w *parquetWriter) convertNumber(columnType ColumnType, kind row.Kind, bits uint64) parquet.Value {
	switch columnType {
	case ColumnTimestamp:
		return w.convertTimestamp(int64(bits))
	case ColumnInt:
		return parquet.Int64Value(int64(bits))
	default:
		return parquet.DoubleValue(row.ToFloat64(kind, bits))
	}
}

func (w *parquetWriter) convertReading(source *codec.Column, index int) parquet.Value {
	switch kind, bits := source.Kinds[index], source.Bits[index]; kind.Type() {
	case row.TypeFloat:
		return parquet.DoubleValue(row.ToFloat64(kind, bits))
	case row.TypeBool:
		return parquet.BooleanValue(bits != 0)
	case row.TypeString:
		text := slices.Clone(source.Value(index).Text)
		w.textBytes += len(text)
		return parquet.ByteArrayValue(text)
	default:
		return parquet.Int64Value(int64(bits))
	}
}

func (w *parquetWriter) writeBatch() error {
	if len(w.batch[0]) == 0 {
		return nil
	}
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
	w.groupRowCount = 0
	w.textBytes = 0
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
