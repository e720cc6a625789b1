package pages

import (
	"bytes"
	"errors"
	"io"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

type decodingSink struct{ Decoder }

func (*decodingSink) WriteHeader(Header) error                { return nil }
func (*decodingSink) MarkPart([]topology.ShardID, bool) error { return nil }
func (s *decodingSink) WritePage(page []byte, _ bool) error   { return s.DecodePage(page) }

func FuzzReadAnswer(f *testing.F) {
	var answer bytes.Buffer
	_ = writeFrame(&answer, frameHeader, []byte{0, 1, 0})
	encoder := Encoder{Emit: func(page []byte, _ bool) error { return writeFrame(&answer, framePage, page) }}
	_ = encoder.AppendReading(1, row.StringValue([]byte("text")))
	_ = encoder.AppendBuckets(make([]aggregate.Bucket, 2), math.MaxUint8)
	readings := latest.Row{Timestamps: []int64{1}}
	readings.Values.Append(row.IntValue(1))
	encoder.IsPacked = true
	for _, names := range []catalog.NameList{"\x01a", "\x01b", "\x01a"} {
		_ = encoder.appendLatest(names, &readings, 0, 1)
	}
	encoder.Page = append(encoder.Page, recordEditedNames, 1, 3, 2, 0, 0)
	_ = encoder.AppendReading(2, row.IntValue(-1))
	_ = encoder.EmitPage(false)
	_ = writeFrame(&answer, frameEnd, nil)
	f.Add(answer.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = ReadAnswer(bytes.NewReader(encoded), &decodingSink{Decoder{
			DecoderBuffers: new(DecoderBuffers),
			VisitReadings: func(_ *Series, timestamps []int64, values *codec.Column) error {
				if len(timestamps) == 0 || len(timestamps) != values.Len() {
					t.Errorf("%d timestamps for %d values", len(timestamps), values.Len())
				}
				return nil
			},
			VisitLatest: func(readings *LatestReadings) error {
				return readings.VisitSeries(func(*Series, []int64, *codec.Column) error { return nil })
			},
			VisitBuckets: func(*Series, []aggregate.Bucket) error { return nil },
		}}, func() {})
	})
}

// eofRecorder records whether its reader has returned io.EOF. Only then does the transport reuse the connection.
type eofRecorder struct {
	reader        io.Reader
	hasReachedEOF bool
}

func (r *eofRecorder) Read(dst []byte) (int, error) {
	count, err := r.reader.Read(dst)
	r.hasReachedEOF = errors.Is(err, io.EOF)
	return count, err
}

func TestPeerErrorKeepsTheConnectionReusable(t *testing.T) {
	for code, expected := range peerErrors {
		var answer bytes.Buffer
		if err := writeFrame(&answer, frameError, []byte{byte(code)}); err != nil {
			t.Fatal(err)
		}
		source := &eofRecorder{reader: &answer}
		if err := ReadAnswer(source, nil, nil); !errors.Is(err, expected) || !source.hasReachedEOF {
			t.Errorf("readAnswer returned %#v with hasReachedEOF = %t, expected %q and true", err, source.hasReachedEOF, expected)
		}
	}
}
