package httpapi

import (
	"context"
	"strconv"
	"sync"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/api/promapi"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// prometheusChunkBytes is how much of an answer is buffered. Up to then, a failure still gets its status code.
const prometheusChunkBytes = 256 << 10

// prometheusWriter streams a success response of the Prometheus HTTP API. The caller writes the value of "data".
type prometheusWriter struct {
	*jsoniter.Stream
	sink       format.Sink
	compressor *gzipstream.Encoder // Nil unless sink passes the chunks to it.
	// pacer, unless nil, makes the formatting of each chunk after the first take turns with queries, until ctx ends.
	pacer *query.OutputPacer
	ctx   context.Context
	// secondsPrefix holds the digits of prefixValue, which neighboring timestamps share: all but the last four of the seconds.
	secondsPrefix []byte
	prefixValue   int64
}

func newPrometheusWriter(sink format.Sink) *prometheusWriter {
	writer := &prometheusWriter{Stream: jsoniter.ConfigCompatibleWithStandardLibrary.BorrowStream(nil), sink: sink}
	writer.WriteRaw(`{"status":"success","data":`)
	return writer
}

func (w *prometheusWriter) release() {
	jsoniter.ConfigCompatibleWithStandardLibrary.ReturnStream(w.Stream)
}

// beginItem precedes the item of a list with the given index.
func (w *prometheusWriter) beginItem(index int) {
	if w.Buffered() >= prometheusChunkBytes {
		w.sendChunk()
	}
	if index > 0 {
		w.WriteRaw(",")
	}
}

// sendChunk sends a part of the answer that is not the last.
func (w *prometheusWriter) sendChunk() {
	if w.pacer != nil {
		w.pacer.Pause()
	}
	w.sendBuffer(false)
	if w.pacer != nil && w.Error == nil {
		w.Error = w.pacer.Resume(w.ctx)
	}
}

func (w *prometheusWriter) sendBuffer(isLast bool) {
	if w.Error == nil {
		w.Error = w.sink(w.Buffer(), isLast)
	}
	w.SetBuffer(w.Buffer()[:0])
}

func (w *prometheusWriter) finish(warnings, infos []string) error {
	if len(warnings) > 0 {
		w.WriteRaw(`,"warnings":`)
		w.WriteVal(warnings)
	}
	if len(infos) > 0 {
		w.WriteRaw(`,"infos":`)
		w.WriteVal(infos)
	}
	w.WriteRaw("}")
	w.sendBuffer(true)
	return w.Error
}

// evaluationError is a failure of a valid PromQL expression.
type evaluationError struct{ error }

func (e *evaluationError) Unwrap() error { return e.error }

func (w *prometheusWriter) writeValue(value parser.Value) {
	w.WriteRaw(`{"resultType":"` + string(value.Type()) + `","result":`)
	switch value := value.(type) {
	case promql.Vector:
		w.WriteRaw("[")
		for index := range value {
			w.beginItem(index)
			w.WriteRaw(`{"metric":`)
			w.writeLabels(value[index].Metric)
			w.WriteRaw(`,"value":`)
			w.writePoints([]promql.FPoint{{T: value[index].T, F: value[index].F}})
			w.WriteRaw("}")
		}
		w.WriteRaw("]")
	case promapi.SourceVector:
		w.writeSourceVector(value)
	case promql.Matrix:
		w.WriteRaw("[")
		for index := range value {
			w.beginItem(index)
			w.WriteRaw(`{"metric":`)
			w.writeLabels(value[index].Metric)
			w.WriteRaw(`,"values":[`)
			w.writePoints(value[index].Floats)
			w.WriteRaw("]}")
		}
		w.WriteRaw("]")
	default:
		w.WriteVal(value)
	}
	w.WriteRaw("}")
}

var seriesPrinterPool = sync.Pool{New: func() any { return new(format.SeriesPrinter) }}

func (w *prometheusWriter) writeSourceVector(vector promapi.SourceVector) {
	printer := seriesPrinterPool.Get().(*format.SeriesPrinter)
	defer seriesPrinterPool.Put(printer)
	printer.Compressor = w.compressor
	w.WriteRaw("[")
	for index, source := range vector.Sources {
		layout := printer.ResetLayout()
		layout.BeforeName = append(layout.BeforeName, `{"metric":{`...)
		layout.AfterName = append(layout.AfterName, '"')
		for name, text, rest, ok := row.CutLabel([]byte(source.Key)); ok; name, text, rest, ok = row.CutLabel(rest) {
			switch {
			case len(text) == 0:
			case string(name) < row.FieldLabel:
				layout.BeforeName = append(format.AppendJSONString(append(format.AppendJSONString(layout.BeforeName, name), ':'), text), ',')
			default:
				layout.AfterName = format.AppendJSONString(append(format.AppendJSONString(append(layout.AfterName, ','), name), ':'), text)
			}
		}
		layout.BeforeName = append(layout.BeforeName, `"`+row.FieldLabel+`":"`...)
		layout.AfterName = w.appendTimestamp(append(layout.AfterName, `},"value":[`...), vector.Millisecond)
		layout.BeforeValue = append(layout.BeforeValue, `,"`...)
		layout.AfterValue = append(layout.AfterValue, `"]},`...)
		w.beginItem(index)
		buffer := printer.AppendSamples(w.Buffer(), source.Names, vector.Values, source.FirstValue, source.EndValue)
		w.SetBuffer(buffer[:len(buffer)-1])
	}
	w.WriteRaw("]")
}

func (w *prometheusWriter) writeLabels(metric labels.Labels) {
	w.WriteRaw("{")
	separator := ""
	metric.Range(func(label labels.Label) {
		w.WriteRaw(separator)
		w.WriteString(label.Name)
		w.WriteRaw(":")
		w.WriteString(label.Value)
		separator = ","
	})
	w.WriteRaw("}")
}

func (w *prometheusWriter) writePoints(points []promql.FPoint) {
	buffer := w.Buffer()
	for index, point := range points {
		if len(buffer) >= prometheusChunkBytes {
			w.SetBuffer(buffer)
			w.sendChunk()
			buffer = w.Buffer()
		}
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(format.AppendShortFloat(append(w.appendTimestamp(append(buffer, '['), point.T), ',', '"'), point.F), '"', ']')
	}
	w.SetBuffer(buffer)
}

func (w *prometheusWriter) appendTimestamp(dst []byte, millisecond int64) []byte {
	prefix := millisecond / 1e7
	if prefix <= 0 {
		return format.AppendFloat(dst, float64(millisecond)/1000)
	}
	if prefix != w.prefixValue {
		w.prefixValue, w.secondsPrefix = prefix, strconv.AppendInt(w.secondsPrefix[:0], prefix, 10)
	}
	rest := uint32(millisecond % 1e7)
	dst = append(append(dst, w.secondsPrefix...), '0'+byte(rest/1e6), '0'+byte(rest/1e5%10), '0'+byte(rest/1e4%10), '0'+byte(rest/1e3%10))
	return appendFraction(dst, rest%1000)
}

// appendFraction appends the decimals of fraction / 1000, if it has any.
func appendFraction(dst []byte, fraction uint32) []byte {
	if fraction == 0 {
		return dst
	}
	dst = append(dst, '.', '0'+byte(fraction/100), '0'+byte(fraction/10%10), '0'+byte(fraction%10))
	for dst[len(dst)-1] == '0' {
		dst = dst[:len(dst)-1]
	}
	return dst
}
