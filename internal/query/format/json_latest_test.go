package format

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// TestLatestEqualsRows reuses writers' memory across results with different names and precisions.
func TestLatestEqualsRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	values := generateReadings(random)
	defer func(original bool) { hasKernels = original }(hasKernels)
	for iteration := range 50 {
		hasKernels = hasKernels && iteration < 40
		table, ordinal := Table{Precision: []int64{1, 1e6}[random.IntN(2)]}, 1
		var direct, generic bytes.Buffer
		newWriter := func(output *bytes.Buffer) Writer {
			return formats[0].NewWriter(func(data []byte, _ bool) error { _, err := output.Write(data); return err }, table)
		}
		directWriter, genericWriter := newWriter(&direct), newWriter(&generic)
		for source := range 1 + random.IntN(20) {
			readings := query.LatestReadings{FirstOrdinal: ordinal, NamesOrdinal: source + 1}
			readings.Key = row.AppendLabel(nil, []byte("tag"), []byte(strings.Repeat(awkwardTexts[source%len(awkwardTexts)], 1+source%30)))
			prefix := awkwardTexts[random.IntN(len(awkwardTexts))]
			for index := range 1 + random.IntN(300) {
				name := []byte(prefix + strings.Repeat("x", index%100))
				readings.Names = append(readings.Names, name)
				readings.Timestamps = append(readings.Timestamps, []int64{0, math.MinInt64, 1.7e18, 1.7e18 + random.Int64N(1e9)}[random.IntN(4)])
				readings.Values.Append(convertValue(values[random.IntN(len(values))].value))
				ordinal++
			}
			if err := errors.Join(NewLatestVisitor(directWriter)(&readings), readings.VisitSeries(NewReadingsVisitor(genericWriter))); err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(directWriter.Finish(), genericWriter.Finish()); err != nil || direct.String() != generic.String() {
			t.Fatalf("latest readings give %.2000s and error %v, expected %.2000s", &direct, err, &generic)
		}
		genericWriter.Close()
		directWriter.Close()
	}
}

func TestPrintedValuesEqualSingleCells(t *testing.T) {
	random, texts := rand.New(rand.NewPCG(1, 0)), new(valueTexts)
	defer func(original bool) { hasKernels = original }(hasKernels)
	for iteration := range 3000 {
		hasKernels = hasKernels && iteration < 2500
		var column codec.Column
		var expected []byte
		for index := range 1 + random.IntN(2*blockValues+9) {
			kind := []row.Kind{row.Kind(random.IntN(9)), row.KindInt, row.Kind(random.IntN(int(row.KindString))), KindMissing}[random.IntN(13)/4]
			mantissa := (random.Int64N(4e8) - 2e8) / int64(row.PowersOfTen[random.IntN(10)]) * int64(row.PowersOfTen[random.IntN(5)])
			if kind == row.KindInt && random.IntN(20) == 0 {
				mantissa = []int64{math.MinInt64, math.MaxInt64, 1 << 32, 1e8, 1e8 - 1, 1 - 1e7, -1e7}[random.IntN(7)]
			}
			column.Kinds, column.Bits = append(column.Kinds, kind), append(column.Bits, uint64(mantissa))
			expected = appendJSONCell(append(expected, ','), kind, uint64(mantissa), &column, index)
		}
		if actual := texts.appendElements(nil, &column, true); !bytes.Equal(actual, expected) {
			t.Fatalf("the column gives\n%s, expected\n%s", actual, expected)
		}
	}
}

// BenchmarkLatest formats 100 sources of 67 fields. With float32s, every third field has 16 or 17 digits and its own timestamp.
func BenchmarkLatest(b *testing.B) {
	for _, hasFloat32s := range []bool{false, true} {
		b.Run(fmt.Sprint("float32s=", hasFloat32s), func(b *testing.B) {
			random, sources := rand.New(rand.NewPCG(1, 0)), make([]query.LatestReadings, 100)
			for index := range sources {
				source := &sources[index]
				source.FirstOrdinal, source.NamesOrdinal = 1+67*index, 1
				source.Key = row.AppendSourceKey(nil, []row.Label{{Name: "_measurement", Value: "turbine"}, {Name: "farm", Value: "f001"}, {Name: "turbine", Value: fmt.Sprint("t00", 100+index)}})
				for field := range 67 {
					value, timestamp := row.FloatValue(float64(random.IntN(20000)-2000)/row.PowersOfTen[field%4]), int64(1.7e18)
					if hasFloat32s && field%3 == 0 {
						value, timestamp = row.FloatValue(float64(float32(value.Float64()*0.37))), timestamp+int64(index*7919+field%4)*1e6
					}
					source.Names, source.Timestamps = append(source.Names, fmt.Append(nil, "gearbox_bearing_temperature"[field%20:], field)), append(source.Timestamps, timestamp)
					source.Values.Append(value)
				}
			}
			for b.Loop() {
				writer := formats[0].NewWriter(func([]byte, bool) error { return nil }, Table{Precision: 1})
				for index, visit := 0, NewLatestVisitor(writer); index < len(sources); index++ {
					if err := visit(&sources[index]); err != nil {
						b.Fatal(err)
					}
				}
				writer.Close()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*6700), "ns/series")
		})
	}
}
