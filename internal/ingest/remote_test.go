package ingest

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

func newSeries(samples []prompb.Sample, namesAndValues ...string) (series prompb.TimeSeries) {
	for pair := range slices.Chunk(namesAndValues, 2) {
		series.Labels = append(series.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	series.Samples = samples
	return series
}

// encodeSeries returns a request with the value 1 at millisecond 1.
func encodeSeries(t testing.TB, namesAndValues ...string) []byte {
	t.Helper()
	encoded, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{newSeries([]prompb.Sample{{Value: 1, Timestamp: 1}}, namesAndValues...)}}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func encodeRemoteRequest(t testing.TB) []byte {
	t.Helper()
	one := []prompb.Sample{{Value: 1, Timestamp: 1}}
	histogram := newSeries(nil, "__name__", "latency")
	histogram.Histograms = []prompb.Histogram{{Sum: 1}}
	encoded, err := (&prompb.WriteRequest{
		Timeseries: []prompb.TimeSeries{
			newSeries([]prompb.Sample{{}, {Value: 7.25, Timestamp: -2}}, "__name__", "power", "turbine", "t1", "empty", ""),
			newSeries([]prompb.Sample{{Value: math.Inf(-1), Timestamp: 3}}, "turbine", "t1", "__name__", "a b"),
			newSeries(one, "turbine", "t1"),
			newSeries(one, "__name__", "power", "_bucket", "b", "_bucket", "c"),
			newSeries([]prompb.Sample{{Timestamp: math.MaxInt64}}, "__name__", "power"),
			histogram,
			newSeries(one, "__name__", "up"),
		},
		Metadata: []prompb.MetricMetadata{{MetricFamilyName: "power"}},
	}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestRemoteWrite(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	encoded := encodeRemoteRequest(t)
	for _, encoding := range []string{"snappy", "zstd"} {
		engine.ClearReadings()
		err := writer.WriteRemote(&Request{Body: bytes.NewReader(compress(t, encoding, encoded)), Encoding: encoding})
		if lines := listInvalidLines(t, err); !slices.Equal(lines, []int{3, 4, 5, 6}) {
			t.Fatalf("invalid series = %v, expected [3 4 5 6]", lines)
		}
		requireReadings(t, engine, readings{
			{Series: "power{turbine=t1}", Timestamp: 0}:    "0",
			{Series: "power{turbine=t1}", Timestamp: -2e6}: "7.25",
			{Series: "a b{turbine=t1}", Timestamp: 3e6}:    "-Inf",
			{Series: "up{}", Timestamp: 1e6}:               "1",
		})
		if actual := engine.NamedRowCount(); actual != 4 {
			t.Fatalf("%d rows were named, expected only the 4 of the first request", actual)
		}
	}
	engine.ClearReadings()
	requireClass(t, writer.WriteRemote(&Request{Body: bytes.NewReader(encoded[:len(encoded)-1])}), Invalid)
	requireReadings(t, engine, nil)
}

func TestRemoteWriteStoresTheLabelsOfAQueryResult(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for range 2 { // The second request finds its source in the cache.
		engine.ClearReadings()
		body := encodeSeries(t, "__name__", "power:mean10m", "_bucket", "wind", "_measurement", "m", "turbine", "t1")
		if err := writer.WriteRemote(&Request{Body: bytes.NewReader(body)}); err != nil {
			t.Fatal(err)
		}
		requireReadings(t, engine, readings{{Series: "power:mean10m{_bucket=wind,_measurement=m,turbine=t1}", Timestamp: 1e6}: "1"})
	}
}

func FuzzRemoteWrite(f *testing.F) {
	f.Add(encodeRemoteRequest(f))
	f.Fuzz(func(t *testing.T, body []byte) {
		writer := newTestWriter(&ingesttest.Engine{}) // The engine validates every row.
		for range 2 {
			listInvalidLines(t, writer.WriteRemote(&Request{Body: bytes.NewReader(body)}))
		}
		requireNoMemoryHeld(t, writer)
	})
}
