package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// remoteProtocol sends Prometheus remote write 1.0 with one sample per series. It requires Fleet.UsePrometheusTypes.
type remoteProtocol struct{ client *httpClient }

func (p remoteProtocol) NewRequest() Request { return &remoteRequest{remoteProtocol: p} }

type remoteRequest struct {
	remoteProtocol
	encodedBatch
}

func (r *remoteRequest) Encode(batch *generator.Batch, batchID string) int {
	encoder := remoteEncoders.Get().(*remoteEncoder)
	defer remoteEncoders.Put(encoder)
	r.batchID = batchID
	r.body = snappy.Encode(r.body[:cap(r.body)], encoder.encodeRequest(batch))
	return len(r.body)
}

func (r *remoteRequest) Send(ctx context.Context, urlIndex int) error {
	return r.client.postBatch(ctx, urlIndex, "/api/v1/write", "application/x-protobuf", "snappy", &r.encodedBatch)
}

// remoteEncoder holds scratch memory. The generated types of prompb would allocate for each label.
type remoteEncoder struct {
	samples         []remoteSample
	tags            []generator.Tag
	request, series []byte
}

type remoteSample struct {
	row   *generator.Row
	field *generator.Field
}

var remoteEncoders = sync.Pool{New: func() any { return new(remoteEncoder) }}

// encodeRequest orders the series by sensor, as an exporter lists them. The result is valid until the next call.
func (e *remoteEncoder) encodeRequest(batch *generator.Batch) []byte {
	e.samples = e.samples[:0]
	for rowIndex := range batch.Rows {
		row := &batch.Rows[rowIndex]
		for index := range row.Fields {
			e.samples = append(e.samples, remoteSample{row, &row.Fields[index]})
		}
	}
	slices.SortStableFunc(e.samples, func(first, second remoteSample) int {
		return cmp.Compare(first.field.Sensor.Index, second.field.Sensor.Index)
	})
	e.request = e.request[:0]
	for _, sample := range e.samples {
		e.tags = sample.row.AppendTags(append(e.tags[:0],
			generator.Tag{Key: "__name__", Value: sample.field.Sensor.Name}, generator.Tag{Key: "_measurement", Value: sample.row.Turbine.Measurement()}))
		e.series = e.series[:0]
		for _, tag := range e.tags {
			e.series = appendLabel(e.series, tag)
		}
		e.series = appendSample(e.series, sample.field.Value.Bits, sample.row.Timestamp/int64(time.Millisecond))
		e.request = protowire.AppendBytes(protowire.AppendTag(e.request, 1, protowire.BytesType), e.series)
	}
	return e.request
}

// appendLabel appends an element of TimeSeries.labels.
func appendLabel(dst []byte, tag generator.Tag) []byte {
	dst = protowire.AppendTag(dst, 1, protowire.BytesType)
	dst = protowire.AppendVarint(dst, uint64(2+protowire.SizeBytes(len(tag.Key))+protowire.SizeBytes(len(tag.Value))))
	dst = protowire.AppendString(protowire.AppendTag(dst, 1, protowire.BytesType), tag.Key)
	return protowire.AppendString(protowire.AppendTag(dst, 2, protowire.BytesType), tag.Value)
}

// appendSample appends an element of TimeSeries.samples.
func appendSample(dst []byte, valueBits uint64, milliseconds int64) []byte {
	dst = protowire.AppendTag(dst, 2, protowire.BytesType)
	dst = protowire.AppendVarint(dst, uint64(2+protowire.SizeFixed64()+protowire.SizeVarint(uint64(milliseconds))))
	dst = protowire.AppendFixed64(protowire.AppendTag(dst, 1, protowire.Fixed64Type), valueBits)
	return protowire.AppendVarint(protowire.AppendTag(dst, 2, protowire.VarintType), uint64(milliseconds))
}
