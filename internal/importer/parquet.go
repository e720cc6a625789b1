package importer

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const parquetMagic = "PAR1"

// columnType is the declared type of a Parquet column.
type columnType struct {
	convert               func(parquet.Value) row.Value
	isText, isUnsupported bool
	timeUnit              time.Duration // Non-zero for timestamps.
	isLocal               bool
}

func describeColumn(leaf parquet.LeafColumn) columnType {
	nodeType := leaf.Node.Type()
	var logical any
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
		return columnType{convert: toInteger, timeUnit: annotation.Unit.Value.Duration(), isLocal: !annotation.IsAdjustedToUTC}
	case *parquetformat.DateType:
		return columnType{isText: true, convert: func(value parquet.Value) row.Value {
			return row.StringValue(time.Unix(86400*int64(value.Int32()), 0).UTC().AppendFormat(nil, time.DateOnly))
		}}
	case *parquetformat.TimeType:
		return columnType{isText: true, convert: func(value parquet.Value) row.Value {
			clock := time.Duration(toInteger(value).Bits) * annotation.Unit.Value.Duration()
			return row.StringValue(time.Time{}.Add(clock).AppendFormat(nil, "15:04:05.999999999"))
		}}
	case *parquetformat.DecimalType:
		return columnType{convert: func(value parquet.Value) row.Value {
			return convertDecimal(value, toInteger, annotation.Scale)
		}}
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
		return columnType{convert: toInteger}
	case parquet.Int96: // Spark's and Hive's timestamp: nanoseconds of the day, and a Julian day. It states no zone.
		return columnType{timeUnit: time.Nanosecond, isLocal: true, convert: func(value parquet.Value) row.Value {
			const unixEpochJulianDay, maxDays = 2440588, 106750
			parts := value.Int96()
			if days := int64(parts[2]) - unixEpochJulianDay; -maxDays <= days && days <= maxDays {
				return row.IntValue(days*int64(24*time.Hour) + int64(parts[1])<<32 + int64(parts[0]))
			}
			return missingValue
		}}
	case parquet.Float:
		return columnType{convert: func(value parquet.Value) row.Value { return row.FloatValue(float64(value.Float())) }}
	case parquet.Double:
		return columnType{convert: func(value parquet.Value) row.Value { return row.FloatValue(value.Double()) }}
	case parquet.ByteArray:
		return columnType{isText: true, convert: func(value parquet.Value) row.Value { return row.StringValue(value.ByteArray()) }}
	}
	return columnType{isUnsupported: true}
}

// convertDecimal returns the float nearest to a DECIMAL.
func convertDecimal(value parquet.Value, toInteger func(parquet.Value) row.Value, scale int32) row.Value {
	unscaled := new(big.Int)
	if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
		unscaled.SetInt64(int64(toInteger(value).Bits))
	} else if encoded := value.ByteArray(); len(encoded) > 0 {
		if unscaled.SetBytes(encoded); encoded[0] >= 0x80 {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
		}
	}
	number, _ := strconv.ParseFloat(fmt.Sprintf("%de%d", unscaled, -scale), 64) // Out of range gives infinity.
	return row.FloatValue(number)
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

func openParquet(in *input, options *Options) (_ *file, err error) {
	defer recoverParquetPanic(&err)
	source := &parquetSource{input: in}
	if source.file, err = parquet.OpenFile(in.file, in.sizeBytes, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true)); err != nil {
		return nil, err
	}
	start := sample{}
	for _, path := range source.file.Schema().Columns() {
		leaf, _ := source.file.Schema().Lookup(path...)
		start.names, source.types = append(start.names, strings.Join(path, ".")), append(source.types, describeColumn(leaf))
	}
	version, hasLayout := source.file.Lookup(format.ParquetLayoutKey)
	if hasLayout && version != "1" {
		return nil, fmt.Errorf("the export has layout version %.16q, expected 1", version)
	}
	start.types, start.isExport = source.types, slices.Contains(start.names, row.FieldLabel) && slices.Contains(start.names, "timestamp")
	for _, group := range source.file.RowGroups() {
		if len(start.rows) >= maxSampleRecords {
			break
		}
		err := source.visitRecords(group, func(cells []row.Value) bool {
			start.addRow(int64(len(start.rows)+1), source.formatCells(cells))
			return len(start.rows) < maxSampleRecords
		})
		if err != nil {
			return nil, err
		}
	}
	if len(start.rows) == 0 {
		return nil, errors.New("the file has no rows")
	}
	if source.table, err = planTable(&start, options, in.stem()); err != nil {
		return nil, err
	}
	return &file{input: in, source: source, layout: append([]string{"format: Parquet; lines are row numbers"}, source.table.description...), table: source.table}, nil
}

func (s *parquetSource) formatCells(cells []row.Value) (texts []string) {
	for index, cell := range cells {
		if unit := s.types[index].timeUnit; unit != 0 && cell.Kind == row.KindInt {
			texts = append(texts, time.Unix(0, int64(cell.Bits)*int64(unit)).UTC().Format(time.RFC3339Nano))
		} else {
			texts = append(texts, string(formatValue(&cell)))
		}
	}
	return texts
}

// visitRecords calls visit for each row of group, until it returns false.
func (s *parquetSource) visitRecords(group parquet.RowGroup, visit func(cells []row.Value) bool) (err error) {
	defer recoverParquetPanic(&err)
	reader := group.Rows()
	defer reader.Close()
	records, cells := make([]parquet.Row, max(1, 4096/max(1, len(s.types)))), make([]row.Value, len(s.types))
	for {
		count, err := reader.ReadRows(records)
		for _, current := range records[:count] {
			for _, value := range current {
				if index := value.Column(); value.IsNull() || s.types[index].isUnsupported {
					cells[index] = missingValue
				} else {
					cells[index] = s.types[index].convert(value)
				}
			}
			if !visit(cells) {
				return nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s *parquetSource) visitTasks(yield func(task) bool) error {
	var rowCount int64
	for _, group := range s.file.RowGroups() {
		line := rowCount
		rowCount += group.NumRows()
		offset := int64(float64(s.input.sizeBytes) * float64(rowCount) / float64(max(1, s.file.NumRows())))
		if !yield(task{endOffset: offset, run: func(sink *rowSink) (fatal error) {
			converter := s.table.newConverter(sink)
			err := s.visitRecords(group, func(cells []row.Value) bool {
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
