package rollup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// buildManyRecords joins random series, markers and stale records, until there are enough for the columnar layout.
func buildManyRecords(random *rand.Rand) (records []Record) {
	end := []int64{-1 << 63, -3600e9, 1_700_000_400e9}[random.IntN(3)]
	for len(records) < minColumnarRecords {
		part := buildRandomRecords(random)
		if random.IntN(4) == 0 {
			marker := MakeMarker(part[len(part)-1].LastTimestamp+1e9, uint8(random.IntN(3)))
			if marker.IsStale = random.IntN(2) == 0; marker.IsStale {
				marker.LastTimestamp += random.Int64N(100) * 1e9
			}
			part = append(part, marker)
		}
		shift := end - part[0].FirstTimestamp
		for _, record := range part {
			record.FirstTimestamp += shift
			record.LastTimestamp += shift
			record.HasIntegrals = record.HasIntegrals && (record.Count < 2 || random.IntN(20) > 0)
			if random.IntN(10) == 0 {
				record.Depth, record.IsNumericDay = MaxDepth, true
			}
			records = append(records, record)
		}
		end = records[len(records)-1].LastTimestamp + 1e9
	}
	return records
}

// buildSlowRecords returns the records of a random walk of two decimals, whose readings are late by whole milliseconds up to jitter.
func buildSlowRecords(random *rand.Rand, width, period, jitter time.Duration) []Record {
	var builder Builder
	builder.Reset(int64(width), false)
	mantissa := int64(50_000)
	for timestamp := int64(0); len(builder.Records) < 256; timestamp += int64(period) {
		mantissa += int64(random.NormFloat64() * 100)
		var values codec.Column
		values.Append(row.Value{Kind: 2, Bits: uint64(mantissa)})
		builder.AddReadings([]int64{timestamp + random.Int64N(jitter.Milliseconds()+1)*1e6}, &values, 0, 1)
	}
	return builder.Records
}

func TestColumnarChunksRoundTrip(t *testing.T) {
	encoder := ChunkEncoder{IsVersion2: true}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		expected := buildManyRecords(random)
		if seed%4 == 0 { // Records of 1 to 6 readings, whose extrema and M2 often follow from the other fields.
			expected = buildSlowRecords(random, time.Hour, time.Duration(10+random.IntN(50))*time.Minute, time.Duration(random.IntN(2))*time.Minute)
		}
		encoder.Effort = []codec.Effort{codec.Fast, codec.Compact}[random.IntN(2)]
		encoded := encoder.AppendChunk(nil, expected)
		actual, err := DecodeChunk(nil, encoded, 0)
		if err != nil || len(actual) != len(expected) || encoded[0] != columnarPrefix {
			t.Fatalf("seed %d: %d records, prefix %d and error %v, expected %d records in columns", seed, len(actual), encoded[0], err, len(expected))
		}
		omitted := Fields(random.IntN(int(AllFields) + 1))
		partial, err := DecodeChunk(nil, encoded, omitted)
		if err != nil {
			t.Fatalf("seed %d: error %v without the fields %b", seed, err, omitted)
		}
		for i := range expected {
			if !isSameRecord(&expected[i], &actual[i]) {
				t.Fatalf("seed %d: record %d = %+v, expected %+v", seed, i, actual[i], expected[i])
			}
			if got, all := formatFields(&partial[i], omitted), formatFields(&actual[i], omitted); got != all {
				t.Fatalf("seed %d: record %d without the fields %b = %s, expected %s", seed, i, omitted, got, all)
			}
		}
	}
}

// Release 0.5.0 would take the flag for a fourth level.
func TestNumericDayNeedsVersion2(t *testing.T) {
	record := MakeMarker(0, MaxDepth)
	record.IsNumericDay = true
	for _, isVersion2 := range []bool{false, true} {
		encoder := ChunkEncoder{IsVersion2: isVersion2}
		actual, err := DecodeChunk(nil, encoder.AppendChunk(nil, []Record{record}), 0)
		if err != nil || actual[0].Depth != MaxDepth || actual[0].IsNumericDay != isVersion2 {
			t.Errorf("IsVersion2 %t: records %+v and error %v, expected an equal IsNumericDay at MaxDepth", isVersion2, actual, err)
		}
	}
}

// formatFields prints the fields of record that are not omitted.
func formatFields(record *Record, omitted Fields) string {
	text := fmt.Sprint(record.Count, record.FirstTimestamp, record.Depth, record.IsStale, record.IsScaled)
	for _, part := range []struct {
		field  Fields
		values []any
	}{
		{FieldSum, []any{record.Sum}},
		{FieldM2, []any{record.M2}},
		{FieldReadings, []any{record.First, record.Min, record.Max, record.Last}},
		{FieldIntegrals, []any{record.LastTimestamp, record.IsTerminator, record.HasIntegrals, record.LongestGap, record.HeldIntegral, record.LinearIntegral}},
		{FieldDirections, []any{record.HasDirections, record.SineSum, record.CosineSum}},
	} {
		if omitted&part.field == 0 {
			text += fmt.Sprint(part.values)
		}
	}
	return text
}

func FuzzDecodeColumnarChunk(f *testing.F) {
	for seed := range uint64(20) {
		encoder := ChunkEncoder{IsVersion2: true, Effort: codec.Effort(seed % 2)}
		f.Add(encoder.AppendChunk(nil, buildManyRecords(rand.New(rand.NewPCG(seed, 0))))[1:], byte(seed/10*seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, omitted byte) {
		records, err := DecodeChunk(nil, append([]byte{columnarPrefix}, encoded...), Fields(omitted)&AllFields)
		if err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error = %v, expected ErrMalformed", err)
		}
		for i := range records {
			if i > 0 && records[i-1].LastTimestamp >= records[i].FirstTimestamp || records[i].First.Kind >= row.KindString {
				t.Fatalf("record %d = %+v, expected a numeric one that follows its predecessor", i, records[i])
			}
		}
	})
}

// BenchmarkChunkLayouts reports the size and the time per record of both layouts.
func BenchmarkChunkLayouts(b *testing.B) {
	for _, series := range []struct {
		name           string
		period, jitter time.Duration
	}{{"aligned", time.Minute, 0}, {"jitter", time.Minute, time.Second}, {"single", 24 * time.Hour, 0}} {
		records := buildSlowRecords(rand.New(rand.NewPCG(1, 1)), 24*time.Hour, series.period, series.jitter)
		for _, isVersion2 := range []bool{false, true} {
			encoder := ChunkEncoder{IsVersion2: isVersion2}
			encoded := encoder.AppendChunk(nil, records)
			runCase := func(name string, work func()) {
				b.Run(fmt.Sprintf("%s/%s/columns=%t", series.name, name, isVersion2), func(b *testing.B) {
					for b.Loop() {
						work()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/op")
					b.ReportMetric(float64(len(encoded))/float64(len(records)), "B/record")
				})
			}
			runCase("encode", func() { encoded = encoder.AppendChunk(encoded[:0], records) })
			var decoded []Record
			for name, needed := range map[string]Fields{"mean": FieldSum, "extrema": FieldReadings, "energy": FieldIntegrals, "all": AllFields} {
				runCase(name, func() { decoded, _ = DecodeChunk(decoded[:0], encoded, AllFields&^needed) })
			}
		}
	}
}
