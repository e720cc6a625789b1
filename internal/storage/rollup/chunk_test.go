package rollup

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// buildRandomRecords returns the records of a series with a random clock and random kinds of values.
func buildRandomRecords(random *rand.Rand) []Record {
	drawers := []func() row.Value{
		func() row.Value { return row.FloatValue(float64(random.IntN(9000)-900) / 100) },
		func() row.Value { return row.FloatValue(float64(random.Float32())) },
		func() row.Value { return row.FloatValue(random.NormFloat64()) },
		func() row.Value { return row.IntValue(int64(random.Uint64())) },
		func() row.Value { return row.UintValue(random.Uint64()) },
		func() row.Value { return row.BoolValue(random.IntN(2) == 0) },
		func() row.Value {
			return row.FloatValue([]float64{math.NaN(), math.Inf(1), math.Copysign(0, -1), 1e308, 5e-324}[random.IntN(5)])
		},
		func() row.Value { return row.StringValue([]byte("text")) },
	}
	usual, jitter := drawers[random.IntN(len(drawers)-1)], []int64{1, 1e3, 1e9}[random.IntN(3)]
	timestamp := []int64{math.MinInt64, -3600e9, 1_700_000_400e9, math.MaxInt64 - 1e15}[random.IntN(4)]
	markerPercent := []int{0, 0, 2, 60}[random.IntN(4)]
	var timestamps []int64
	var values codec.Column
	for range 1 + random.IntN(400) {
		timestamps = append(timestamps, timestamp)
		timestamp += 5e9 + random.Int64N(jitter)
		if random.IntN(50) == 0 {
			timestamp += random.Int64N(1000) * 1e9
		}
		if len(timestamps) > 1 && random.IntN(100) < markerPercent {
			values.Append(stalenessMarker)
		} else if len(timestamps) > 1 && random.IntN(200) == 0 {
			values.Append(drawers[random.IntN(len(drawers))]())
		} else {
			values.Append(usual())
		}
	}
	var builder Builder
	builder.Reset(int64([]time.Duration{10 * time.Minute, time.Hour}[random.IntN(2)]), random.IntN(2) == 0)
	builder.AddReadings(timestamps, &values, 0, len(timestamps))
	return builder.Records
}

func isSameFloat(left, right, tolerance float64) bool {
	return left == right || math.IsNaN(left) && math.IsNaN(right) || math.Abs(left-right) <= tolerance*math.Abs(left)
}

func isSameRecord(left, right *Record) bool {
	return left.Count == right.Count && left.Times() == right.Times() && left.IsScaled == right.IsScaled && left.IsStale == right.IsStale &&
		left.IsTerminator == right.IsTerminator && left.HeldUncovered == right.HeldUncovered && left.LinearUncovered == right.LinearUncovered &&
		left.Depth == right.Depth && left.IsNumericDay == right.IsNumericDay && left.First.Value().Equal(right.First.Value()) && left.Last.Value().Equal(right.Last.Value()) &&
		left.Min.Value().Equal(right.Min.Value()) && left.Max.Value().Equal(right.Max.Value()) &&
		isSameFloat(left.Sum, right.Sum, 0) && isSameFloat(left.M2, right.M2, maxDerivationError) && left.HasIntegrals == right.HasIntegrals &&
		(!left.HasIntegrals || left.IsIntegralScaled == right.IsIntegralScaled && left.LongestGap == right.LongestGap && isSameFloat(left.HeldIntegral, right.HeldIntegral, maxDerivationError) &&
			isSameFloat(left.LinearIntegral, right.LinearIntegral, maxDerivationError)) &&
		(!left.HasDirections || right.HasDirections && isSameFloat(left.SineSum, right.SineSum, 0) && isSameFloat(left.CosineSum, right.CosineSum, 0))
}

func TestChunksRoundTrip(t *testing.T) {
	var encoder ChunkEncoder
	for seed := range uint64(2000) {
		expected := buildRandomRecords(rand.New(rand.NewPCG(seed, 0)))
		end := expected[len(expected)-1].LastTimestamp
		stale := MakeMarker(end+2e9, 1)
		stale.IsStale = true
		stale.LastTimestamp += 3e9
		expected = append(expected, MakeMarker(end+1e9, 2), stale)
		encoded := encoder.AppendChunk(nil, expected)
		actual, err := DecodeChunk(nil, encoded, 0)
		if err != nil || len(actual) != len(expected) {
			t.Fatalf("seed %d: %d records and error %v, expected %d records", seed, len(actual), err, len(expected))
		}
		sums, err := DecodeChunk(nil, encoded, AllFields&^FieldSum)
		for i := range expected {
			if !isSameRecord(&expected[i], &actual[i]) || err != nil || !isSameFloat(sums[i].Sum, expected[i].Sum, 0) {
				t.Fatalf("seed %d: record %d = %+v, expected %+v; error %v", seed, i, actual[i], expected[i], err)
			}
		}
	}
}

func TestBuilderSeparatesEdgeReadingsAndLongGaps(t *testing.T) {
	timestamps := []int64{0, 5e5, 1e6, 60e9, 121e9, 181e9, 600e9}
	var values codec.Column
	for range timestamps {
		values.Append(row.IntValue(2))
	}
	for width, expected := range map[time.Duration][]uint64{10 * time.Minute: {2, 2, 2, 1}, time.Hour: {2, 5}} {
		var builder Builder
		builder.Reset(int64(width), false)
		for index := range timestamps { // One at a time, so that records are extended.
			builder.AddReadings(timestamps, &values, index, index+1)
		}
		for i, record := range builder.Records {
			seconds := float64(record.LastTimestamp-record.FirstTimestamp) / 1e9
			if len(builder.Records) != len(expected) || record.Count != expected[i] || !isSameFloat(record.HeldIntegral, 2*seconds, 1e-12) {
				t.Fatalf("records of %v = %+v, expected the counts %v", width, builder.Records, expected)
			}
		}
	}
}

func TestStalenessMarkersBetweenReadingsAddNoRecord(t *testing.T) {
	var builder Builder
	builder.Reset(finestWidth, false)
	var records []Record
	for second := range int64(599) { // Odd seconds are readings, and even ones markers.
		var values codec.Column
		values.Append([]row.Value{row.IntValue(2), stalenessMarker}[second%2])
		builder.AddReadings([]int64{(second + 1) * 1e9}, &values, 0, 1)
		records = append(records, builder.TakeComplete(nil)...)
	}
	records = append(records, builder.Records...)
	if record := records[0]; len(records) != 1 || record.Count != 300 || record.HeldIntegral != 2*299 || record.HeldUncovered != 299e9 ||
		record.LinearIntegral != 0 || record.LinearUncovered != 598e9 {
		t.Fatalf("records = %+v, expected one that holds 2 for 299 of 598 s, and interpolates nothing", records)
	}
}

func FuzzDecodeChunk(f *testing.F) {
	for seed := range uint64(20) {
		encoded := new(ChunkEncoder).AppendChunk(nil, buildRandomRecords(rand.New(rand.NewPCG(seed, 0))))
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		records, err := DecodeChunk(nil, encoded, 0)
		if err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error = %v, expected ErrMalformed", err)
		}
		for i := 1; i < len(records); i++ {
			if records[i-1].LastTimestamp >= records[i].FirstTimestamp {
				t.Fatalf("records %d and %d overlap", i-1, i)
			}
		}
	})
}
