package values_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// untypedText is a value in a format that does not show its type.
type untypedText string

type readingVisitor func(key readingKey, value any)

var decoders = map[string]func(body []byte, visit readingVisitor) error{
	"json": decodeJSON, "compact": decodeCompact, "line": decodeLines, "csv": decodeCSV, "parquet": decodeParquet, "arrow": decodeArrow,
}

// parseValue takes the first letter of the type's name. It returns the error of an invalid text as the value.
func parseValue(typeLetter byte, text string) (value any) {
	var err error
	switch typeLetter {
	case 'f':
		value, err = strconv.ParseFloat(text, 64)
	case 'i':
		value, err = strconv.ParseInt(text, 10, 64)
	case 'u':
		value, err = strconv.ParseUint(text, 10, 64)
	case 'b':
		value, err = strconv.ParseBool(text)
	default:
		value = text
	}
	if err != nil {
		return err
	}
	return value
}

// areValuesEqual compares types and bits.
func areValuesEqual(actual, expected any) bool {
	if text, isUntyped := actual.(untypedText); isUntyped && expected != nil {
		actual = parseValue(fmt.Sprintf("%T", expected)[0], string(text))
	}
	if float, isFloat := expected.(float64); isFloat && actual == expected {
		return math.Signbit(float) == math.Signbit(actual.(float64))
	}
	return actual == expected
}

func makeKey(labels map[string]string, field string, timestamp int64) readingKey {
	return readingKey{seriesKey{source{labels["turbine"], labels["note"]}, field}, timestamp}
}

func unmarshalExactly(body []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	return decoder.Decode(target)
}

func decodeJSON(body []byte, visit readingVisitor) error {
	var answer struct {
		Series []struct {
			Labels     map[string]string
			Timestamps []int64
			Values     []any
		}
	}
	err := unmarshalExactly(body, &answer)
	for _, series := range answer.Series {
		for index, value := range series.Values {
			if number, isNumber := value.(json.Number); isNumber {
				value = untypedText(number)
			}
			visit(makeKey(series.Labels, series.Labels["__name__"], series.Timestamps[index]), value)
		}
	}
	return err
}

func decodeCompact(body []byte, visit readingVisitor) error {
	var answer struct {
		Sources []struct {
			Labels           map[string]string
			NewNames         []string `json:"new_names"`
			Names            [][2]int
			Timestamps       []int64
			TimestampIndexes []int `json:"timestamp_indexes"`
			Types            string
			Values           []any
		}
	}
	err := unmarshalExactly(body, &answer)
	var allNames []string
	for _, object := range answer.Sources {
		allNames = append(allNames, object.NewNames...)
		var names []string
		for _, run := range object.Names {
			names = append(names, allNames[run[0]:run[0]+run[1]]...)
		}
		for index, value := range object.Values {
			timestamp := object.Timestamps[0]
			if object.TimestampIndexes != nil {
				timestamp = object.Timestamps[object.TimestampIndexes[index]]
			}
			visit(makeKey(object.Labels, names[index], timestamp), parseValue(object.Types[index], fmt.Sprint(value)))
		}
	}
	return err
}

func decodeLines(body []byte, visit readingVisitor) error {
	readings, err := apiclient.DecodeLines(body)
	for _, reading := range readings {
		visit(makeKey(reading.Tags, reading.Field, reading.Timestamp), reading.Value)
	}
	return err
}

// visitRow takes the cells of a table's row in the long or the wide layout. A null is nil.
func visitRow(columns []string, cells []any, visit readingVisitor) {
	var key readingKey
	isLong := false
	for index, column := range columns { // The labels and the timestamp precede the values.
		switch cell := cells[index]; {
		case cell == nil || column == "_measurement":
		case column == "turbine":
			key.turbine, _ = cell.(string)
		case column == "note":
			key.note, _ = cell.(string)
		case column == "__name__":
			key.field, isLong = cell.(string)
		case column == "timestamp":
			key.timestamp, _ = cell.(int64)
		case isLong:
			visit(key, cell)
		default:
			key.field = column[strings.IndexByte(column, ':')+1:] // A field of several types has a prefix.
			visit(key, cell)
		}
	}
}

func decodeCSV(body []byte, visit readingVisitor) error {
	records, err := csv.NewReader(bytes.NewReader(body)).ReadAll()
	if err != nil || len(records) == 0 {
		return err
	}
	// The last column has the type of each value, unless all cells of the wide layout show it.
	columns := records[0]
	hasTypes := columns[len(columns)-1] == "type" || columns[len(columns)-1] == "_types"
	if hasTypes {
		columns = columns[:len(columns)-1]
	}
	for index, column := range columns {
		columns[index] = strings.TrimPrefix(column, "'")
	}
	for _, record := range records[1:] {
		cells := make([]any, len(columns))
		var types []string // Those of the remaining cells, once the timestamp has passed.
		isValue := false
		for index, column := range columns {
			switch text := strings.TrimPrefix(record[index], "'"); {
			case len(types) > 0:
				if types[0] != "" {
					cells[index] = parseValue(types[0][0], text)
				}
				types = types[1:]
			case column == "timestamp":
				if cells[index], isValue = parseValue('i', text), true; hasTypes {
					types = strings.Split(record[len(columns)], "|")
				}
			case isValue:
				if record[index] != "" {
					cells[index] = untypedText(text)
				}
			default:
				cells[index] = text
			}
		}
		visitRow(columns, cells, visit)
	}
	return nil
}

func decodeParquet(body []byte, visit readingVisitor) error {
	file, err := parquet.OpenFile(bytes.NewReader(body), int64(len(body)))
	if err != nil {
		return err
	}
	var columns []string
	var isUnsigned []bool
	for _, column := range file.Schema().Fields() {
		columns, isUnsigned = append(columns, column.Name()), append(isUnsigned, column.Type().String() == "INT(64,false)")
	}
	// It reads by column, because a reader of rows holds buffers for each of the thousands of columns.
	for _, group := range file.RowGroups() {
		rows := make([][]any, group.NumRows())
		for index := range rows {
			rows[index] = make([]any, len(columns))
		}
		for columnIndex, chunk := range group.ColumnChunks() {
			if err := readParquetColumn(chunk, isUnsigned[columnIndex], rows); err != nil {
				return err
			}
		}
		for _, cells := range rows {
			visitRow(columns, cells, visit)
		}
	}
	return nil
}

func readParquetColumn(chunk parquet.ColumnChunk, isUnsigned bool, rows [][]any) (err error) {
	reader, values := parquet.NewColumnChunkValueReader(chunk), make([]parquet.Value, 64)
	for err == nil {
		var valueCount int
		valueCount, err = reader.ReadValues(values)
		for _, value := range values[:valueCount] {
			switch cell := &rows[0][chunk.Column()]; {
			case value.IsNull():
			case isUnsigned:
				*cell = value.Uint64()
			case value.Kind() == parquet.Int64:
				*cell = value.Int64()
			case value.Kind() == parquet.Double:
				*cell = value.Double()
			case value.Kind() == parquet.Boolean:
				*cell = value.Boolean()
			default:
				*cell = string(value.ByteArray())
			}
			rows = rows[1:]
		}
	}
	if errors.Is(err, io.EOF) {
		return reader.Close()
	}
	return err
}

func readArrowCell(column arrow.Array, index int) any {
	if column.IsNull(index) {
		return nil
	}
	switch column := column.(type) {
	case *array.Timestamp:
		return int64(column.Value(index))
	case *array.Float64:
		return column.Value(index)
	case *array.Int64:
		return column.Value(index)
	case *array.Uint64:
		return column.Value(index)
	case *array.Boolean:
		return column.Value(index)
	}
	return strings.Clone(column.ValueStr(index))
}

func decodeArrow(body []byte, visit readingVisitor) error {
	reader, err := ipc.NewReader(bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer reader.Release()
	var columns []string
	for _, column := range reader.Schema().Fields() {
		columns = append(columns, column.Name)
	}
	for cells := make([]any, len(columns)); reader.Next(); {
		batch := reader.RecordBatch()
		for rowIndex := range int(batch.NumRows()) {
			for columnIndex, column := range batch.Columns() {
				cells[columnIndex] = readArrowCell(column, rowIndex)
			}
			visitRow(columns, cells, visit)
		}
	}
	return reader.Err()
}
