package promapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
)

const (
	// maxRemoteSamples is Prometheus's own default limit. It keeps a response far below the 4 GiB of a snappy block.
	maxRemoteSamples = 50_000_000
	// responseCopyCount covers the series' messages, the whole response and its compressed form.
	responseCopyCount = 3
	// listField is the number of ReadResponse.results, QueryResult.timeseries and ChunkedReadResponse.chunked_series.
	listField = 1
)

type sizedMessage interface {
	Size() int
	MarshalToSizedBuffer([]byte) (int, error)
}

// appendMessage appends the encoding of message. Protobuf merges concatenated messages, so a list can be encoded in parts.
func appendMessage(dst []byte, message sizedMessage) ([]byte, error) {
	start, sizeBytes := len(dst), message.Size()
	dst = slices.Grow(dst, sizeBytes)[:start+sizeBytes]
	_, err := message.MarshalToSizedBuffer(dst[start:])
	return dst, err
}

// appendItemHeader appends what precedes a message of sizeBytes in listField.
func appendItemHeader(dst []byte, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, listField, protowire.BytesType), uint64(sizeBytes))
}

// sampleEncoder builds a ReadResponse, which is one snappy block and so must fit in memory.
type sampleEncoder struct {
	service     *query.Service
	memory      *query.Reservation
	samples     []prompb.Sample
	sampleCount int
	series      []encodedSeries // Of the current query.
	response    []byte
}

type encodedSeries struct {
	metric  labels.Labels
	message []byte // A TimeSeries.
}

func (e *sampleEncoder) beginSeries(metric labels.Labels) error {
	e.series = append(e.series, encodedSeries{metric: metric})
	if err := e.memory.Grow(seriesBytes + int(metric.ByteSize())); err != nil {
		return err
	}
	return e.extendSeries(&prompb.TimeSeries{Labels: prompb.FromLabels(metric, nil)})
}

func (e *sampleEncoder) appendPoints(points []promql.FPoint) error {
	if e.sampleCount += len(points); e.sampleCount > maxRemoteSamples {
		return fmt.Errorf("%w: the response has more than the limit of %d samples; accept STREAMED_XOR_CHUNKS, or use a shorter range", query.ErrLimit, maxRemoteSamples)
	}
	e.samples = e.samples[:0]
	for _, point := range points {
		e.samples = append(e.samples, prompb.Sample{Timestamp: point.T, Value: point.F})
	}
	return e.extendSeries(&prompb.TimeSeries{Samples: e.samples})
}

func (e *sampleEncoder) extendSeries(part *prompb.TimeSeries) (err error) {
	current := &e.series[len(e.series)-1]
	previousBytes := len(current.message)
	if current.message, err = appendMessage(current.message, part); err != nil {
		return err
	}
	return e.memory.Grow(responseCopyCount * (len(current.message) - previousBytes))
}

func (*sampleEncoder) finishSeries() error { return nil }

func (e *sampleEncoder) finishQuery() error {
	slices.SortFunc(e.series, func(a, b encodedSeries) int { return labels.Compare(a.metric, b.metric) })
	resultBytes := 0
	for _, series := range e.series {
		resultBytes += protowire.SizeTag(listField) + protowire.SizeBytes(len(series.message))
	}
	e.response = slices.Grow(appendItemHeader(e.response, resultBytes), resultBytes)
	for _, series := range e.series {
		e.response = append(appendItemHeader(e.response, len(series.message)), series.message...)
	}
	e.series = nil
	return nil
}

func (e *sampleEncoder) writeResponse(ctx context.Context, sink format.Sink) error {
	compress := func() { e.response = snappy.Encode(nil, e.response) }
	if e.sampleCount <= heavySampleCount {
		compress()
	} else if err := e.service.RunEvaluation(ctx, compress); err != nil {
		return err
	}
	// The sink's timeout for a stalled client applies to each piece.
	for ; len(e.response) > pieceBytes; e.response = e.response[pieceBytes:] {
		if err := cmp.Or(context.Cause(ctx), sink(e.response[:pieceBytes], false)); err != nil {
			return err
		}
	}
	return sink(e.response, true)
}
