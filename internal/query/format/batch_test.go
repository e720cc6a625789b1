package format

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// record holds the cells of a row that are not null. A timestamp is an int64.
type record map[string]any

func readArrowCell(cells arrow.Array, index int) any {
	switch typed := cells.(type) {
	case *array.Dictionary:
		return readArrowCell(typed.Dictionary(), typed.GetValueIndex(index))
	case *array.Timestamp:
		return int64(typed.Value(index))
	case *array.Float64:
		return typed.Value(index)
	case *array.String:
		return string([]byte(typed.Value(index))) // The reader reuses its memory.
	}
	return cells.GetOneForMarshal(index)
}

func readArrowRecords(encoded []byte) (records []record, err error) {
	reader, err := ipc.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	for reader.Next() {
		batch := reader.RecordBatch()
		for index := range int(batch.NumRows()) {
			current := record{}
			for column, cells := range batch.Columns() {
				if cells.IsValid(index) {
					current[batch.ColumnName(column)] = readArrowCell(cells, index)
				}
			}
			records = append(records, current)
		}
	}
	return records, reader.Err()
}

func readParquetRecords(encoded []byte) (records []record, err error) {
	file, err := parquet.OpenFile(bytes.NewReader(encoded), int64(len(encoded)))
	if err != nil {
		return nil, err
	}
	reader, fields, rows := parquet.NewReader(file), file.Schema().Fields(), make([]parquet.Row, 256)
	for err == nil {
		var rowCount int
		rowCount, err = reader.ReadRows(rows)
		for _, values := range rows[:rowCount] {
			current := record{}
			for _, value := range values {
				switch field := fields[value.Column()]; {
				case value.IsNull():
				case value.Kind() == parquet.Double:
					current[field.Name()] = value.Double()
				case value.Kind() == parquet.Boolean:
					current[field.Name()] = value.Boolean()
				case value.Kind() == parquet.ByteArray:
					current[field.Name()] = string(value.ByteArray())
				case field.Type().String() == parquet.Uint(64).Type().String():
					current[field.Name()] = value.Uint64()
				default:
					current[field.Name()] = value.Int64()
				}
			}
			records = append(records, current)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return records, err
}

var recordReaders = map[string]func([]byte) ([]record, error){"arrow": readArrowRecords, "parquet": readParquetRecords}

func decodeArrow(t *testing.T, encoded []byte, _ []reading) (readings []reading) {
	records, err := readArrowRecords(encoded)
	requireNoError(t, err)
	for _, current := range records {
		decoded := reading{current["__name__"].(string), current["_measurement"].(string), current["label:value"].(string), current["timestamp"].(int64), nil}
		for _, name := range typeNames {
			if value, isPresent := current["value_"+name]; isPresent && len(current) == 5 && typeNames[convertValue(value).Type()] == name {
				decoded.value = value
			}
		}
		if decoded.value == nil {
			t.Fatalf("row %v, expected one value in the column of its type", current)
		}
		readings = append(readings, decoded)
	}
	return readings
}

// testSeries is one call of WriteRows. A nil cell is missing.
type testSeries struct {
	turbine, name string
	timestamps    []int64
	columns       [][]any
}

func writeTestSeries(writer Writer, all []testSeries) error {
	for index, current := range all {
		columns := make([]codec.Column, len(current.columns))
		for column, cells := range current.columns {
			for _, cell := range cells {
				if cell == nil {
					columns[column].Append(row.Value{Kind: KindMissing})
				} else {
					columns[column].Append(convertValue(cell))
				}
			}
		}
		series := query.Series{Ordinal: index + 1, Name: []byte(current.name)}
		if current.turbine != "" {
			series.Key = row.AppendLabel(nil, "turbine", current.turbine)
		}
		if err := writer.WriteRows(&series, current.timestamps, columns); err != nil {
			return err
		}
	}
	return nil
}

func encodeTestSeries(formatName string, table Table, all []testSeries) (encoded []byte, err error) {
	outputFormat, _ := Lookup(formatName)
	table.LabelNames, table.Precision = append([]string{row.FieldLabel, "turbine"}, table.LabelNames...), max(1, table.Precision)
	writer := outputFormat.NewWriter(func(data []byte, _ bool) error { encoded = append(encoded, data...); return nil }, table)
	defer writer.Close()
	if err = writeTestSeries(writer, all); err == nil {
		err = writer.Finish()
	}
	return encoded, err
}

func requireRecords(t *testing.T, formatName string, table Table, all []testSeries, expected []record) {
	t.Helper()
	encoded, err := encodeTestSeries(formatName, table, all)
	requireNoError(t, err)
	actual, err := recordReaders[formatName](encoded)
	requireNoError(t, err)
	if len(actual) != len(expected) {
		t.Fatalf("%s: %d rows, expected %d", formatName, len(actual), len(expected))
	}
	for index := range actual {
		if !maps.Equal(actual[index], expected[index]) {
			t.Fatalf("%s: row %d = %#v, expected %#v", formatName, index, actual[index], expected[index])
		}
	}
}

func TestAggregatesKeepTheirColumnTypes(t *testing.T) {
	table := Table{Precision: 1e9, Columns: []Column{{"count", ColumnInt}, {"max", ColumnFloat}, {"end", ColumnTimestamp}}}
	all := []testSeries{
		{"t1", "a", []int64{-1, 2e9, 3e9}, [][]any{{int64(1), int64(2), int64(3)}, {int64(7), nil, true}, {int64(5e9), int64(6e9), nil}}},
		{"", "a", []int64{0}, [][]any{{int64(4)}, {1.5}, {nil}}},
	}
	for formatName, second := range map[string]int64{"arrow": 1, "parquet": 1000} {
		requireRecords(t, formatName, table, all, []record{
			{"__name__": "a", "turbine": "t1", "timestamp": -second, "count": int64(1), "max": 7.0, "end": 5 * second},
			{"__name__": "a", "turbine": "t1", "timestamp": 2 * second, "count": int64(2), "end": 6 * second},
			{"__name__": "a", "turbine": "t1", "timestamp": 3 * second, "count": int64(3), "max": 1.0},
			{"__name__": "a", "timestamp": int64(0), "count": int64(4), "max": 1.5},
		})
		binned := Table{Columns: table.Columns[:1], ComputeBinCenter: func(bin int64) float64 { return float64(bin) / 2 }}
		requireRecords(t, formatName, binned, []testSeries{{"", "a", []int64{3}, [][]any{{int64(4)}}}}, []record{{"__name__": "a", "bin": 1.5, "count": int64(4)}})
	}
}

// generateFloatSeries returns series of 4,000 readings, each of its own turbine.
func generateFloatSeries(seriesCount int) (all []testSeries) {
	random := rand.New(rand.NewPCG(1, 0))
	for index := range seriesCount {
		current := testSeries{turbine: "t" + string(rune('0'+index)), name: "power", columns: make([][]any, 1)}
		for timestamp := range int64(4000) {
			current.timestamps, current.columns[0] = append(current.timestamps, timestamp), append(current.columns[0], float64(index)+random.Float64())
		}
		all = append(all, current)
	}
	return all
}

func TestUnfinishedArrowStreamIsUnreadable(t *testing.T) {
	var encoded []byte
	pieceCount := 0
	outputFormat, _ := Lookup("arrow")
	writer := outputFormat.NewWriter(func(data []byte, _ bool) error {
		encoded, pieceCount = append(encoded, data...), pieceCount+1
		if records, err := readArrowRecords(encoded); err == nil {
			t.Errorf("the first %d pieces read as a complete stream of %d rows", pieceCount, len(records))
		}
		return nil
	}, Table{LabelNames: []string{row.FieldLabel, "turbine"}, Precision: 1})
	defer writer.Close()
	if requireNoError(t, writeTestSeries(writer, generateFloatSeries(15))); pieceCount < 2 {
		t.Errorf("%d pieces, expected several", pieceCount)
	}
}

// coreless grants no further core, and runs no work.
type coreless struct{ unlimitedResources }

func (coreless) RunPaced(func() error) error { return query.ErrOverloaded }

func TestParquetRowGroupsHaveTheirStatistics(t *testing.T) {
	all := generateFloatSeries(300)
	all[0].columns[0][0], all[1].columns[0][0], all[2].columns[0][0] = math.NaN(), uint64(math.MaxUint64), uint64(1)
	encoded, err := encodeTestSeries("parquet", Table{}, all)
	requireNoError(t, err)
	if serial, err := encodeTestSeries("parquet", Table{Resources: coreless{}}, all); err != nil || !bytes.Equal(serial, encoded) {
		t.Errorf("on one core the file has %d bytes and error %v, expected the same %d bytes", len(serial), err, len(encoded))
	}
	file, err := parquet.OpenFile(bytes.NewReader(encoded), int64(len(encoded)))
	requireNoError(t, err)
	if groupCount := len(file.RowGroups()); groupCount < 3 || file.NumRows() != 300*4000 {
		t.Fatalf("%d rows in %d groups, expected 1200000 in at least 3", file.NumRows(), groupCount)
	}
	for groupIndex, group := range file.RowGroups() {
		for column, chunk := range group.ColumnChunks() {
			var expected parquetformat.Statistics
			var values []parquet.Value
			reader := parquet.NewColumnChunkValueReader(chunk)
			for buffer, isComplete := make([]parquet.Value, 1024), false; !isComplete; {
				count, err := reader.ReadValues(buffer)
				if isComplete = errors.Is(err, io.EOF); !isComplete {
					requireNoError(t, err)
				}
				for _, value := range buffer[:count] {
					if value.IsNull() {
						expected.NullCount++
					} else if value.Kind() != parquet.Double || !math.IsNaN(value.Double()) {
						values = append(values, value.Clone())
					}
				}
			}
			if len(values) > 0 {
				expected.MinValue, expected.MaxValue = slices.MinFunc(values, chunk.Type().Compare).Bytes(), slices.MaxFunc(values, chunk.Type().Compare).Bytes()
			}
			actual := file.Metadata().RowGroups[groupIndex].Columns[column].MetaData.Statistics
			if actual.NullCount != expected.NullCount || !bytes.Equal(actual.MinValue, expected.MinValue) || !bytes.Equal(actual.MaxValue, expected.MaxValue) {
				t.Errorf("row group %d, column %d: statistics %v, expected %v", groupIndex, column, actual, expected)
			}
		}
	}
}
