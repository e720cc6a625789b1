package query

import (
	"bytes"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

func FuzzDecodeRequest(f *testing.F) {
	selectors, _ := ParseSelectors([]string{`power{turbine=~"t1|t2"}`})
	f.Add(appendRequest(nil, &plan{
		Request: Request{Selectors: selectors}, operation: operationAggregate,
		aggregation: aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionMean}, Grouping: &aggregate.Grouping{Labels: []string{"farm"}}},
	}, assignment{shards: []topology.ShardID{1}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, assigned, err := decodeRequest(encoded)
		if err != nil {
			return
		}
		canonical := appendRequest(nil, decoded, assigned)
		decoded, assigned, err = decodeRequest(canonical)
		if err != nil || !bytes.Equal(appendRequest(nil, decoded, assigned), canonical) {
			t.Fatalf("request %x changes when it is decoded and encoded; error %v", canonical, err)
		}
	})
}

type decodingSink struct{ pageDecoder }

func (*decodingSink) writeHeader(header) error                { return nil }
func (*decodingSink) markPart([]topology.ShardID, bool) error { return nil }
func (s *decodingSink) writePage(page []byte, _ bool) error   { return s.decodePage(page) }

func FuzzReadAnswer(f *testing.F) {
	var answer bytes.Buffer
	_ = writeFrame(&answer, frameHeader, []byte{0, 1, 0})
	encoder := pageEncoder{emit: func(page []byte, _ bool) error { return writeFrame(&answer, framePage, page) }}
	_ = encoder.appendReading(1, row.StringValue([]byte("text")))
	_ = encoder.appendBuckets(make([]aggregate.Bucket, 2), math.MaxUint8)
	readings := latest.Row{Timestamps: []int64{1}}
	readings.Values.Append(row.IntValue(1))
	_ = encoder.appendLatest("\x01f", &readings, 0, 1)
	encoder.isPacked = true
	for _, names := range []catalog.NameList{"\x01a", "\x01b", "\x01a"} {
		_ = encoder.appendLatest(names, &readings, 0, 1)
	}
	_ = encoder.appendReading(2, row.IntValue(-1))
	_ = encoder.emitPage(false)
	_ = writeFrame(&answer, frameEnd, nil)
	f.Add(answer.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = readAnswer(bytes.NewReader(encoded), &decodingSink{pageDecoder{
			decoderBuffers: new(decoderBuffers),
			visitReadings: func(_ *Series, timestamps []int64, values *codec.Column) error {
				if len(timestamps) == 0 || len(timestamps) != values.Len() {
					t.Errorf("%d timestamps for %d values", len(timestamps), values.Len())
				}
				return nil
			},
			visitLatest: func(readings *LatestReadings) error {
				return readings.VisitSeries(func(*Series, []int64, *codec.Column) error { return nil })
			},
			visitBuckets: func(*Series, []aggregate.Bucket) error { return nil },
		}}, func() {})
	})
}
