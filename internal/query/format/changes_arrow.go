package format

import (
	"bytes"
	"fmt"
	"math"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxChangeBatchRows bounds the memory of a record batch.
const maxChangeBatchRows = 8192

// ChangeArrowWriter writes the pages of the change feed as an Arrow IPC stream, with a row for each reading or other event.
type ChangeArrowWriter struct {
	table   Table
	write   func([]byte) error
	decoder changepage.Decoder
	schema  *arrow.Schema
	stream  *ipc.Writer
	output  bytes.Buffer

	rowCount              int
	types                 [maxChangeBatchRows]int8
	sources, names        dictionaryColumn
	timestamps, ends      fixedColumn[int64]
	floats                fixedColumn[float64]
	integers              fixedColumn[int64]
	unsignedIntegers      fixedColumn[uint64]
	booleans, hasBoolean  [maxChangeBatchRows / 8]byte
	texts                 *array.StringBuilder
	labels                labelText
	sourceKey, sourceText []byte
}

// fixedColumn is a nullable column. It is faster than an array.Builder, because a null costs nothing.
type fixedColumn[Value int32 | int64 | uint64 | float64] struct {
	values   [maxChangeBatchRows]Value
	validity [maxChangeBatchRows / 8]byte
}

func (c *fixedColumn[Value]) setValue(index int, value Value) {
	c.values[index] = value
	bitutil.SetBit(c.validity[:], index)
}

// wrapValues returns an array that shares the column's memory.
func (c *fixedColumn[Value]) wrapValues(dataType arrow.DataType, length int) arrow.Array {
	return wrapArray(dataType, length, c.validity[:], arrow.GetBytes(c.values[:length]))
}

// dictionaryColumn is a column of strings, which has a new dictionary in each batch.
type dictionaryColumn struct {
	fixedColumn[int32]
	textDictionary
}

func (c *dictionaryColumn) setText(index int, text []byte) { c.setValue(index, c.assignIndex(text)) }

// NewChangeArrowWriter returns a writer of timestamps in units of precision nanoseconds. write receives whole messages.
func NewChangeArrowWriter(precision int64, write func([]byte) error) *ChangeArrowWriter {
	w := &ChangeArrowWriter{table: Table{Precision: precision}, write: write, texts: array.NewStringBuilder(memory.DefaultAllocator)}
	timeType := makeArrowTimeType(precision)
	w.schema = arrow.NewSchema([]arrow.Field{
		{Name: "type", Type: &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String}},
		{Name: row.FieldLabel, Type: arrowLabelType, Nullable: true},
		{Name: "labels", Type: arrowLabelType, Nullable: true},
		{Name: "timestamp", Type: timeType, Nullable: true},
		{Name: "end", Type: timeType, Nullable: true},
		{Name: "value_float", Type: arrow.PrimitiveTypes.Float64, Nullable: true},
		{Name: "value_int", Type: arrow.PrimitiveTypes.Int64, Nullable: true},
		{Name: "value_uint", Type: arrow.PrimitiveTypes.Uint64, Nullable: true},
		{Name: "value_bool", Type: arrow.FixedWidthTypes.Boolean, Nullable: true},
		{Name: "value_string", Type: arrow.BinaryTypes.String, Nullable: true},
	}, nil)
	w.stream = ipc.NewWriter(&w.output, ipc.WithSchema(w.schema))
	return w
}

// WritePage writes all events of page.
func (w *ChangeArrowWriter) WritePage(page []byte) error {
	if err := w.decoder.VisitEvents(page, w.addEvent); err != nil || w.rowCount == 0 {
		return err
	}
	return w.flushBatch()
}

// Finish writes the end of the stream.
func (w *ChangeArrowWriter) Finish() error {
	w.output.Reset()
	if err := w.stream.Close(); err != nil {
		return err
	}
	return w.write(w.output.Bytes())
}

func (w *ChangeArrowWriter) addEvent(event *changepage.Event) error {
	switch event.Type {
	case changepage.EventReadings, changepage.EventChanged:
		for index, timestamp := range event.Timestamps {
			w.timestamps.setValue(w.rowCount, w.table.scaleTimestamp(timestamp))
			if w.setSeries(event); event.Type == changepage.EventReadings {
				w.setValue(&event.Values[index])
			}
			if err := w.finishRow(event); err != nil {
				return err
			}
		}
		return nil
	case changepage.EventDeletion:
		w.setSeries(event)
		// pandas reads the least int64 as NaT, and no timestamp compares as being after that.
		w.timestamps.setValue(w.rowCount, w.table.scaleBound(max(event.Times.Min, math.MinInt64+1)))
		w.ends.setValue(w.rowCount, w.table.scaleBound(min(event.Times.Max, math.MaxInt64-1)+1))
	case changepage.EventExpiry:
		w.setSeries(event)
		w.ends.setValue(w.rowCount, w.table.scaleBound(event.ReadingsFloor))
	case changepage.EventFloors:
		w.timestamps.setValue(w.rowCount, w.table.scaleBound(event.RollupsFloor))
		w.ends.setValue(w.rowCount, w.table.scaleBound(event.ReadingsFloor))
		if len(event.Keep) > 0 {
			text := appendSelectorList(fmt.Appendf(nil, `{"other_readings":%d,"keep":`, w.table.scaleBound(event.OtherReadingsFloor)), event.Keep)
			w.setValue(&row.Value{Kind: row.KindString, Text: append(text, '}')})
		}
	default:
		w.setValue(&row.Value{Kind: row.KindString, Text: event.Text})
	}
	return w.finishRow(event)
}

func (w *ChangeArrowWriter) setSeries(event *changepage.Event) {
	w.names.setText(w.rowCount, event.Name)
	if len(w.sources.texts) > 0 && bytes.Equal(w.sourceKey, event.Key) {
		w.sources.setValue(w.rowCount, w.sources.last)
		return
	}
	w.sourceKey = append(w.sourceKey[:0], event.Key...)
	w.sourceText = append(append(append(w.sourceText[:0], '{'), bytes.TrimPrefix(w.labels.printKey(event.Key), []byte{','})...), '}')
	w.sources.setText(w.rowCount, w.sourceText)
}

func (w *ChangeArrowWriter) setValue(value *row.Value) {
	switch value.Type() {
	case row.TypeFloat:
		w.floats.setValue(w.rowCount, row.ToFloat64(value.Kind, value.Bits))
	case row.TypeInt:
		w.integers.setValue(w.rowCount, int64(value.Bits))
	case row.TypeUint:
		w.unsignedIntegers.setValue(w.rowCount, value.Bits)
	case row.TypeBool:
		bitutil.SetBit(w.hasBoolean[:], w.rowCount)
		bitutil.SetBitTo(w.booleans[:], w.rowCount, value.Bits != 0)
	default:
		w.texts.AppendNulls(w.rowCount - w.texts.Len())
		w.texts.BinaryBuilder.Append(value.Text)
	}
}

func (w *ChangeArrowWriter) finishRow(event *changepage.Event) error {
	w.types[w.rowCount] = int8(event.Type)
	if w.rowCount++; w.rowCount < maxChangeBatchRows {
		return nil
	}
	return w.flushBatch()
}

func (w *ChangeArrowWriter) flushBatch() error {
	count, getType := w.rowCount, func(column int) arrow.DataType { return w.schema.Field(column).Type }
	types := array.NewData(arrow.PrimitiveTypes.Int8, count, []*memory.Buffer{nil, memory.NewBufferBytes(arrow.GetBytes(w.types[:count]))}, nil, 0, 0)
	texts := array.MakeArrayOfNull(memory.DefaultAllocator, arrow.BinaryTypes.String, count)
	if w.texts.Len() > 0 {
		w.texts.AppendNulls(count - w.texts.Len())
		texts = w.texts.NewArray()
	}
	batch := array.NewRecordBatch(w.schema, []arrow.Array{
		wrapDictionary(getType(0), array.MakeFromData(types), eventTypeNames),
		wrapDictionary(getType(1), w.names.wrapValues(arrow.PrimitiveTypes.Int32, count), w.names.texts),
		wrapDictionary(getType(2), w.sources.wrapValues(arrow.PrimitiveTypes.Int32, count), w.sources.texts),
		w.timestamps.wrapValues(getType(3), count), w.ends.wrapValues(getType(4), count),
		w.floats.wrapValues(getType(5), count), w.integers.wrapValues(getType(6), count), w.unsignedIntegers.wrapValues(getType(7), count),
		wrapArray(getType(8), count, w.hasBoolean[:], w.booleans[:]), texts,
	}, int64(count))
	w.output.Reset()
	if err := w.stream.Write(batch); err != nil {
		return err
	}
	for _, validity := range [][]byte{
		w.names.validity[:], w.sources.validity[:], w.timestamps.validity[:], w.ends.validity[:],
		w.floats.validity[:], w.integers.validity[:], w.unsignedIntegers.validity[:], w.hasBoolean[:],
	} {
		clear(validity)
	}
	// A reader may check the index of a null against the next dictionary.
	clear(w.names.values[:count])
	clear(w.sources.values[:count])
	w.names.clearTexts()
	w.sources.clearTexts()
	w.rowCount = 0
	return w.write(w.output.Bytes())
}
