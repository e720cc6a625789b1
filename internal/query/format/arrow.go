package format

import (
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// ArrowContentType is that of an Arrow IPC stream.
const ArrowContentType = "application/vnd.apache.arrow.stream"

var (
	arrowFormat    = batchFormat{newEncoder: newArrowEncoder, maxRows: 8192, maxCells: 128 << 10, coarsestUnit: 1e9}
	arrowTimeUnits = map[int64]arrow.TimeUnit{1: arrow.Nanosecond, 1e3: arrow.Microsecond, 1e6: arrow.Millisecond, 1e9: arrow.Second}
	arrowLabelType = &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}
)

func makeArrowTimeType(precision int64) arrow.DataType {
	return &arrow.TimestampType{Unit: arrowTimeUnits[precision], TimeZone: "UTC"}
}

// wrapArray returns an array that shares the memory of validity and buffers.
func wrapArray(dataType arrow.DataType, length int, validity []byte, buffers ...[]byte) arrow.Array {
	wrapped := []*memory.Buffer{memory.NewBufferBytes(validity)}
	for _, buffer := range buffers {
		wrapped = append(wrapped, memory.NewBufferBytes(buffer))
	}
	return array.MakeFromData(array.NewData(dataType, length, wrapped, nil, length-bitutil.CountSetBits(validity, 0, length), 0))
}

func wrapDictionary(dataType arrow.DataType, indexes arrow.Array, texts []string) arrow.Array {
	builder := array.NewStringBuilder(memory.DefaultAllocator)
	builder.AppendValues(texts, nil)
	return array.NewDictionaryArray(dataType, indexes, builder.NewArray())
}

// arrowEncoder writes each batch as a record batch, with new dictionaries for its labels.
type arrowEncoder struct {
	output  *output
	columns []columnSchema
	schema  *arrow.Schema
	stream  *ipc.Writer

	dictionary textDictionary
	scratch    []uint64 // The buffers of the current batch.
	zeros      []uint64 // The buffers of all columns that have only nulls.
}

func newArrowEncoder(destination *output, table *Table, columns []columnSchema) batchEncoder {
	dataTypes := [...]arrow.DataType{
		cellFloat: arrow.PrimitiveTypes.Float64, cellInt: arrow.PrimitiveTypes.Int64, cellUint: arrow.PrimitiveTypes.Uint64, cellBool: arrow.FixedWidthTypes.Boolean,
		cellString: arrow.BinaryTypes.String, cellTime: makeArrowTimeType(table.Precision), cellLabel: arrowLabelType,
	}
	fields := make([]arrow.Field, len(columns))
	for index, column := range columns {
		fields[index] = arrow.Field{Name: column.name, Type: dataTypes[column.cellType], Nullable: !column.isRequired}
	}
	e := &arrowEncoder{output: destination, columns: columns, schema: arrow.NewSchema(fields, nil)}
	e.stream = ipc.NewWriter(e, ipc.WithSchema(e.schema))
	return e
}

// Write takes the output of e.stream.
func (e *arrowEncoder) Write(data []byte) (int, error) {
	e.output.buffer = append(e.output.buffer, data...)
	return len(data), nil
}

// allocate returns sizeBytes of zeros, which are valid until the next batch.
func (e *arrowEncoder) allocate(sizeBytes int) []byte {
	start, wordCount := len(e.scratch), (sizeBytes+7)/8
	e.scratch = slices.Grow(e.scratch, wordCount)[:start+wordCount]
	clear(e.scratch[start:])
	return arrow.GetBytes(e.scratch[start:])[:sizeBytes]
}

func (e *arrowEncoder) convertColumn(index int, column *batchColumn, rowCount int) arrow.Array {
	dataType, allocate := e.schema.Field(index).Type, e.allocate
	if len(column.spans) == 0 {
		allocate = func(sizeBytes int) []byte { return arrow.GetBytes(e.zeros)[:sizeBytes] }
	}
	validity := allocate((rowCount + 7) / 8)
	for _, span := range column.spans {
		bitutil.SetBitsTo(validity, int64(span.start), int64(span.end-span.start), true)
	}
	words := column.words
	switch e.columns[index].cellType {
	case cellLabel:
		e.dictionary.clearTexts()
		indexes := allocate(4 * rowCount)
		for ordinal, span := range column.spans {
			if entry := e.dictionary.assignIndex(column.getText(ordinal)); entry != 0 {
				fillIndexes(arrow.GetData[int32](indexes)[span.start:span.end], entry)
			}
		}
		return wrapDictionary(dataType, wrapArray(arrow.PrimitiveTypes.Int32, rowCount, validity, indexes), e.dictionary.texts)
	case cellString:
		buffer := allocate(4 * (rowCount + 1))
		offsets := arrow.GetData[int32](buffer)
		for rowIndex := 0; rowIndex < rowCount && len(column.words) > 0; rowIndex++ {
			if offsets[rowIndex+1] = offsets[rowIndex]; bitutil.BitIsSet(validity, rowIndex) {
				offsets[rowIndex+1], words = int32(words[0]), words[1:]
			}
		}
		return wrapArray(dataType, rowCount, validity, buffer, column.text)
	case cellBool:
		bits := allocate(len(validity))
		for _, span := range column.spans {
			for rowIndex := span.start; rowIndex < span.end; rowIndex, words = rowIndex+1, words[1:] {
				bitutil.SetBitTo(bits, int(rowIndex), words[0] != 0)
			}
		}
		return wrapArray(dataType, rowCount, validity, bits)
	}
	if len(words) == rowCount {
		return wrapArray(dataType, rowCount, validity, arrow.GetBytes(words))
	}
	spaced := allocate(8 * rowCount)
	for _, span := range column.spans {
		words = words[copy(arrow.GetData[uint64](spaced)[span.start:span.end], words):]
	}
	return wrapArray(dataType, rowCount, validity, spaced)
}

func fillIndexes(indexes []int32, value int32) {
	indexes[0] = value
	for filledCount := 1; filledCount < len(indexes); filledCount *= 2 {
		copy(indexes[filledCount:], indexes[:filledCount])
	}
}

func (e *arrowEncoder) encodeBatch(full *batch) error {
	if e.scratch = e.scratch[:0]; len(e.zeros) < full.rowCount {
		e.zeros = make([]uint64, 2*full.rowCount)
	}
	arrays := make([]arrow.Array, len(full.columns))
	for index := range arrays {
		arrays[index] = e.convertColumn(index, &full.columns[index], full.rowCount)
	}
	return e.stream.Write(array.NewRecordBatch(e.schema, arrays, int64(full.rowCount)))
}

// writeBatch holds back the last byte. Readers accept a stream without its end marker if it ends between
// two messages, so the output of a failed query must end within one.
func (e *arrowEncoder) writeBatch(full *batch) (*batch, error) {
	if err := e.encodeBatch(full); err != nil {
		return nil, err
	}
	full.reset()
	if len(e.output.buffer) < flushBytes {
		return full, nil
	}
	last := len(e.output.buffer) - 1
	lastByte := e.output.buffer[last]
	e.output.buffer = e.output.buffer[:last]
	err := e.output.flush()
	e.output.buffer = append(e.output.buffer, lastByte)
	return full, err
}

func (e *arrowEncoder) finish(last *batch) error {
	if last.rowCount > 0 {
		if err := e.encodeBatch(last); err != nil {
			return err
		}
	}
	if err := e.stream.Close(); err != nil {
		return err
	}
	return e.output.Finish()
}
