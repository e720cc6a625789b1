package reader

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	parquetMagic = "PAR1"
	// maxDecimalScale is the number of digits in Arrow's widest decimal.
	maxDecimalScale = 76
)

// columnType is the declared type of a Parquet column.
type columnType struct {
	convert               func(parquet.Value) row.Value // Nil for a column that is not read.
	isText, isUnsupported bool
	// convertExactly is set if convert may round. It serves the columns that are not stored as numbers.
	convertExactly       func(parquet.Value) row.Value
	isTimestamp, isLocal bool // Timestamps of every unit are converted to nanoseconds.
	isUTCClock           bool // A time of day that is adjusted to UTC.
	// These describe convert, for whole pages: it is row.FloatValue, or multiplies an integer by integerFactor unless that is 0.
	isDouble      bool
	integerFactor int64
}

func describeColumn(leaf parquet.LeafColumn, element *parquetformat.SchemaElement) columnType {
	nodeType := leaf.Node.Type()
	var logical any = element.LogicalType.Value // The library's types omit FLOAT16.
	if annotation := nodeType.LogicalType(); annotation != nil {
		logical = annotation.Value
	}
	if leaf.MaxRepetitionLevel > 0 {
		return columnType{isUnsupported: true}
	}
	toInteger := func(value parquet.Value) row.Value {
		if value.Kind() == parquet.Int32 {
			return row.IntValue(int64(value.Int32()))
		}
		return row.IntValue(value.Int64())
	}
	switch annotation := logical.(type) {
	case *parquetformat.TimestampType:
		unit := int64(annotation.Unit.Value.Duration())
		return columnType{isTimestamp: true, isLocal: !annotation.IsAdjustedToUTC, integerFactor: unit, convert: func(value parquet.Value) row.Value {
			unitsPerSecond := int64(time.Second) / unit
			return convertTimestamp(time.Unix(value.Int64()/unitsPerSecond, value.Int64()%unitsPerSecond*unit))
		}}
	case *parquetformat.NullType:
		return columnType{}
	case *parquetformat.Float16Type:
		return columnType{convert: func(value parquet.Value) row.Value {
			return row.FloatValue(float64(float16.Frombits(binary.LittleEndian.Uint16(value.ByteArray())).Float32()))
		}}
	case *parquetformat.DateType:
		return columnType{isText: true, convert: func(value parquet.Value) row.Value {
			return row.StringValue(time.Unix(86400*int64(value.Int32()), 0).UTC().AppendFormat(nil, time.DateOnly))
		}}
	case *parquetformat.TimeType:
		return columnType{isText: true, isUTCClock: annotation.IsAdjustedToUTC, convert: func(value parquet.Value) row.Value {
			clock := time.Duration(toInteger(value).Bits) * annotation.Unit.Value.Duration()
			if clock == dayLength {
				return row.StringValue([]byte("24:00:00"))
			} else if clock < 0 || clock > dayLength {
				return row.StringValue([]byte(clock.String()))
			}
			return row.StringValue(time.Time{}.Add(clock).AppendFormat(nil, "15:04:05.999999999"))
		}}
	case *parquetformat.DecimalType:
		if annotation.Scale < 0 || annotation.Scale > maxDecimalScale {
			return columnType{isUnsupported: true}
		}
		toText := func(value parquet.Value) row.Value {
			return row.StringValue(formatDecimal(value, toInteger, annotation.Scale))
		}
		return columnType{convertExactly: toText, convert: func(value parquet.Value) row.Value { return convertDecimal(toText(value).Text) }}
	case *parquetformat.UUIDType:
		return columnType{isText: true, convert: func(value parquet.Value) row.Value {
			return row.StringValue([]byte(uuid.UUID(value.ByteArray()).String()))
		}}
	case *parquetformat.IntType:
		if !annotation.IsSigned {
			return columnType{convert: func(value parquet.Value) row.Value {
				if value.Kind() == parquet.Int32 {
					return row.UintValue(uint64(value.Uint32()))
				}
				return row.UintValue(value.Uint64())
			}}
		}
	}
	switch nodeType.Kind() {
	case parquet.Boolean:
		return columnType{convert: func(value parquet.Value) row.Value { return row.BoolValue(value.Boolean()) }}
	case parquet.Int32, parquet.Int64:
		return columnType{convert: toInteger, integerFactor: 1}
	case parquet.Int96: // Spark's and Hive's timestamp: nanoseconds of the day, and a Julian day. It states no zone.
		return columnType{isTimestamp: true, isLocal: true, convert: func(value parquet.Value) row.Value {
			const unixEpochJulianDay = 2440588
			parts := value.Int96()
			return convertTimestamp(time.Unix(86400*(int64(parts[2])-unixEpochJulianDay), int64(parts[1])<<32+int64(parts[0])))
		}}
	case parquet.Float:
		return columnType{convert: func(value parquet.Value) row.Value { return row.FloatValue(float64(value.Float())) }}
	case parquet.Double:
		return columnType{isDouble: true, convert: func(value parquet.Value) row.Value { return row.FloatValue(value.Double()) }}
	case parquet.ByteArray:
		return columnType{isText: true, convert: func(value parquet.Value) row.Value { return row.StringValue(value.ByteArray()) }}
	}
	return columnType{isUnsupported: true}
}

// convertTimestamp returns Unix nanoseconds, or the text of a time that they cannot express.
func convertTimestamp(moment time.Time) row.Value {
	if moment.Before(minTime) || moment.After(maxTime) {
		return row.StringValue(moment.UTC().AppendFormat(nil, time.RFC3339Nano))
	}
	return row.IntValue(moment.UnixNano())
}

// convertDecimal returns the nearest float, unless that would round an integer.
func convertDecimal(text []byte) row.Value {
	value, ok := parsePlainNumber(text, '.')
	if !ok || isRoundedInteger(text, value) {
		return row.StringValue(text)
	}
	return value
}

// formatDecimal returns the digits of a DECIMAL, without trailing zeros in its fraction.
func formatDecimal(value parquet.Value, toInteger func(parquet.Value) row.Value, scale int32) []byte {
	unscaled := new(big.Int)
	if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
		unscaled.SetInt64(int64(toInteger(value).Bits))
	} else if encoded := value.ByteArray(); len(encoded) > 0 {
		unscaled.SetBytes(encoded)
		if encoded[0] >= 0x80 {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
		}
	}
	text := new(big.Int).Abs(unscaled).String()
	if scale > 0 {
		text = strings.Repeat("0", max(0, int(scale)+1-len(text))) + text
		point := len(text) - int(scale)
		text = strings.TrimSuffix(text[:point]+"."+strings.TrimRight(text[point:], "0"), ".")
	}
	if unscaled.Sign() < 0 {
		text = "-" + text
	}
	return []byte(text)
}

// parquetSource reads a Parquet file. Its "lines" are row numbers from 1.
type parquetSource struct {
	input *input
	file  *parquet.File
	types []columnType
	table *table
}

// recoverParquetPanic turns the library's panics on a damaged file into errors.
func recoverParquetPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}

func openParquet(in *input, options *Options) (_ *File, err error) {
	defer recoverParquetPanic(&err)
	source := &parquetSource{input: in}
	source.file, err = parquet.OpenFile(in, in.sizeBytes, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
	if err != nil {
		return nil, err
	}
	start := sample{}
	leafElements := slices.DeleteFunc(slices.Clone(source.file.Metadata().Schema[1:]), func(element parquetformat.SchemaElement) bool { return !element.Type.Valid })
	for index, path := range source.file.Schema().Columns() {
		leaf, _ := source.file.Schema().Lookup(path...)
		start.names, source.types = append(start.names, strings.Join(path, ".")), append(source.types, describeColumn(leaf, &leafElements[index]))
	}
	version, hasLayout := source.file.Lookup(format.ParquetLayoutKey)
	if hasLayout && version != format.ParquetLongLayout && version != format.ParquetWideLayout {
		return nil, fmt.Errorf("the export has layout version %.16q, expected %s or %s", version, format.ParquetLongLayout, format.ParquetWideLayout)
	}
	start.types = source.types
	for _, group := range source.file.RowGroups() {
		start.typedRowCount += int(max(0, group.NumRows()))
	}
	start.isExport = slices.Contains(start.names, exportTimeColumn) && (hasLayout || slices.Contains(start.names, row.FieldLabel))
	for index, name := range start.names { // Another program may have kept the key and added columns.
		start.isExport = start.isExport && (source.types[index].isText || name == exportTimeColumn || isResultColumn(name) || start.isPandasRowNumber(index))
	}
	if version == format.ParquetWideLayout {
		start.isTypedWide = start.hasWideColumnOrder()
		start.isExport = start.isTypedWide
	}
	start.visitColumns = source.visitColumns
	start.visitRecords = func(visit recordVisitor) error { return source.visitColumns(nil, visit) }
	if source.file.NumRows() == 0 {
		return nil, errors.New("the file has no rows")
	}
	if !slices.ContainsFunc(source.types, func(declared columnType) bool { return declared.convert != nil }) {
		return nil, errors.New("no column has a supported type")
	}
	source.table, err = planTable(in, &start, options)
	if err != nil {
		return nil, err
	}
	return &File{schema: source.table.schema, input: in, source: source, layout: append([]string{"format: Parquet; lines are row numbers"}, source.table.description...), table: source.table}, nil
}

// visitColumns calls visit for each row of the file, until it returns false. Unless indexes is nil, the cells of other columns are missing.
func (s *parquetSource) visitColumns(indexes []int, visit recordVisitor) error {
	line := int64(0)
	shouldContinue := true
	for groupIndex := range s.file.RowGroups() {
		err := s.visitGroup(groupIndex, indexes, func(cells []row.Value) bool {
			line++
			shouldContinue = visit(line, cells, nil)
			return shouldContinue
		})
		if err != nil || !shouldContinue {
			return err
		}
	}
	return nil
}

// openColumn returns a reader that converts exactly, unless the table is planned and stores the column as numbers.
func (s *parquetSource) openColumn(groupIndex, index int) *columnReader {
	leaf, _ := s.file.Schema().Lookup(s.file.Schema().Columns()[index]...)
	chunk := s.file.RowGroups()[groupIndex].ColumnChunks()[index]
	reader := newColumnReader(s.file, chunk, &s.file.Metadata().RowGroups[groupIndex].Columns[index].MetaData, leaf.MaxDefinitionLevel)
	reader.index, reader.declared, reader.convert = index, &s.types[index], s.types[index].convert
	if exact := reader.declared.convertExactly; exact != nil && (s.table == nil || s.table.columns[index].role != roleTyped) {
		reader.convert = exact
	}
	return reader
}

// visitGroup is visitColumns for one row group. visit must not modify the cells.
func (s *parquetSource) visitGroup(groupIndex int, indexes []int, visit func(cells []row.Value) bool) (err error) {
	defer recoverParquetPanic(&err)
	var readers []*columnReader
	for index := range s.types {
		if s.types[index].convert != nil && (indexes == nil || slices.Contains(indexes, index)) {
			readers = append(readers, s.openColumn(groupIndex, index))
			defer readers[len(readers)-1].close()
		}
	}
	cells := slices.Repeat([]row.Value{missingValue}, len(s.types))
	for remainingCount := s.file.RowGroups()[groupIndex].NumRows(); remainingCount > 0; {
		rowCount, failed, err := decodeCommonRows(readers, int(min(remainingCount, maxDecodedRows)))
		if err != nil {
			return fmt.Errorf("reading column %d of row group %d: %w", failed.index+1, groupIndex+1, err)
		}
		remainingCount -= int64(rowCount)
		for rowIndex := range rowCount {
			for _, reader := range readers {
				// Assigning a whole row.Value would cost more than its decoding.
				cell, kind := &cells[reader.index], reader.cells.Kinds[rowIndex]
				if kind == row.KindString {
					cell.Kind, cell.Bits, cell.Text = kind, 0, reader.cells.Value(rowIndex).Text
				} else if cell.Kind, cell.Bits = kind, reader.cells.Bits[rowIndex]; cell.Text != nil {
					cell.Text = nil
				}
			}
			if !visit(cells) {
				return nil
			}
		}
	}
	return nil
}

// decodeCommonRows has each reader decode the same number of rows: at least one, and at most maxCount.
func decodeCommonRows(readers []*columnReader, maxCount int) (rowCount int, failed *columnReader, err error) {
	for _, reader := range readers {
		for reader.rowCount <= 0 {
			if err := reader.readNextPage(); err != nil {
				return 0, reader, err
			}
		}
		maxCount = min(maxCount, reader.rowCount)
	}
	for _, reader := range readers {
		if err := reader.decodeRows(maxCount); err != nil {
			return 0, reader, err
		}
	}
	return maxCount, nil, nil
}

func (s *parquetSource) visitTasks(yield func(task) bool) error {
	var rowCount int64
	for groupIndex, group := range s.file.RowGroups() {
		line := rowCount
		rowCount += group.NumRows()
		offset := int64(float64(s.input.sizeBytes) * float64(rowCount) / float64(max(1, s.file.NumRows())))
		if !yield(task{endOffset: offset, run: func(sink *rowSink) (fatal error) {
			converter := s.table.newConverter(sink)
			err := s.visitGroup(groupIndex, nil, func(cells []row.Value) bool {
				line++
				fatal = converter.convertRecord(line, cells)
				return fatal == nil
			})
			return errors.Join(err, fatal)
		}}) {
			break
		}
	}
	return nil
}
