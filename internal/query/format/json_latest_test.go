package format

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// limitKernels turns off the assembly kernels that are not allowed, until the test ends.
func limitKernels(t *testing.T, allowsAny, allowsWide bool) {
	hadKernels := hasKernels
	hadWideKernels := hasWideKernels
	t.Cleanup(func() {
		hasKernels = hadKernels
		hasWideKernels = hadWideKernels
	})
	hasKernels = hasKernels && allowsAny
	hasWideKernels = hasWideKernels && hasKernels && allowsWide
}

// TestLatestEqualsRows reuses writers' memory across results with different names and precisions.
func TestLatestEqualsRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	values := generateReadings(random)
	for iteration := range 50 {
		limitKernels(t, iteration < 40, iteration < 25)
		table, ordinal := Table{Precision: []int64{1, 1e6}[random.IntN(2)]}, 1
		var direct, generic bytes.Buffer
		newWriter := func(output *bytes.Buffer) Writer {
			return formats[0].NewWriter(func(data []byte, _ bool) error { _, err := output.Write(data); return err }, table)
		}
		directWriter, genericWriter := newWriter(&direct), newWriter(&generic)
		for source := range 1 + random.IntN(20) {
			readings := query.LatestReadings{FirstOrdinal: ordinal}
			readings.Key = row.AppendLabel(nil, []byte("tag"), []byte(strings.Repeat(awkwardTexts[source%len(awkwardTexts)], 1+source%30)))
			prefix := awkwardTexts[random.IntN(len(awkwardTexts))]
			for index := range 1 + random.IntN(300) {
				name := []byte(prefix + strings.Repeat("x", index%150))
				readings.Names = wire.AppendBytes(readings.Names, name)
				readings.Timestamps = append(readings.Timestamps, []int64{0, math.MinInt64, 1.7e18, 1.7e18 + random.Int64N(1e9), 1e18 + random.Int64N(math.MaxInt64-1e18)}[random.IntN(5)])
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
	for iteration := range 3000 {
		limitKernels(t, iteration < 2500, iteration < 1500)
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

// formatWithStrconv is the reference for a finite float.
func formatWithStrconv(dst []byte, number float64) []byte {
	if magnitude := math.Abs(number); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
		return strconv.AppendFloat(dst, number, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, number, 'f', -1, 64)
}

func TestPrintedFloatsEqualStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var column codec.Column
	for exponent := -30; exponent < 60; exponent++ {
		for _, base := range []float64{math.Ldexp(1, exponent), math.Pow10(exponent / 3)} {
			for offset := range uint64(5) {
				column.Append(row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(base) + offset - 2})
			}
		}
	}
	column.Append(row.Value{Kind: row.KindFloat64, Bits: 1 << 63})
	for range 100_000 {
		number := math.Ldexp(2*random.Float64()-1, random.IntN(80)-24)
		column.Append(row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(number)})
		column.Append(row.Value{Kind: row.KindFloat32, Bits: uint64(math.Float32bits(float32(number)))})
		column.Append(row.Value{Kind: row.Kind(random.IntN(int(row.MaxScale) + 1)), Bits: uint64(int64(random.Uint64()) >> (11 + random.IntN(53)))})
	}
	var texts valueTexts
	for index := range column.Len() {
		if index%blockValues == 0 {
			texts.printValues(&column, index, min(index+blockValues, column.Len()))
		}
		expected := formatWithStrconv(nil, column.Value(index).Float64())
		if actual := texts.getText(index % blockValues); !bytes.Equal(actual, expected) {
			t.Fatalf("%+v gives %s, expected %s", column.Value(index), actual, expected)
		}
	}
}

func TestPrintedTimestampsEqualStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var texts valueTexts
	for iteration := range 2000 {
		limitKernels(t, true, iteration < 1500)
		timestamps := make([]int64, 1+random.IntN(blockValues))
		for index := range timestamps { // Multiples of a power of ten, and their neighbors, are the edges of the divisions.
			unit := int64(row.PowersOfTen[random.IntN(18)])
			timestamps[index] = (1e18+random.Int64N(math.MaxInt64-1e18))/unit*unit - random.Int64N(2)
		}
		timestamps[0] = []int64{timestamps[0], math.MaxInt64, 1e18, 1e18 - 1, -1}[random.IntN(5)]
		texts.printTimestamps(timestamps, &Table{Precision: 1})
		for index, timestamp := range timestamps {
			if actual := texts.getText(index); string(actual) != strconv.FormatInt(timestamp, 10) {
				t.Fatalf("timestamp %d gives %s", timestamp, actual)
			}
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
				source.FirstOrdinal = 1 + 67*index
				source.Key = row.AppendSourceKey(nil, []row.Label{{Name: "_measurement", Value: "turbine"}, {Name: "farm", Value: "f001"}, {Name: "turbine", Value: fmt.Sprint("t00", 100+index)}})
				for field := range 67 {
					value, timestamp := row.FloatValue(float64(random.IntN(20000)-2000)/row.PowersOfTen[field%4]), int64(1.7e18)
					if hasFloat32s && field%3 == 0 {
						value, timestamp = row.FloatValue(float64(float32(value.Float64()*0.37))), timestamp+int64(index*7919+field%4)*1e6
					}
					source.Names, source.Timestamps = wire.AppendBytes(source.Names, fmt.Append(nil, "gearbox_bearing_temperature"[field%20:], field)), append(source.Timestamps, timestamp)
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

func TestSamplesEqualTheirPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var printer SeriesPrinter
	for iteration := range 300 {
		limitKernels(t, iteration < 250, iteration < 150)
		beforeName := strings.Repeat("b", random.IntN(100))
		afterName := strings.Repeat("a", random.IntN(200))
		layout := printer.ResetLayout()
		layout.BeforeName = append(layout.BeforeName, beforeName+`"`...)
		layout.AfterName = append(layout.AfterName, `"`+afterName...)
		layout.BeforeValue = append(layout.BeforeValue, "="...)
		layout.AfterValue = append(layout.AfterValue, ";"...)
		var names, expected []byte
		var values codec.Column
		for range 1 + random.IntN(2*blockValues) {
			name := bytes.Repeat([]byte("n"), 1+random.IntN(127+iteration%2*3))
			if iteration%3 == 0 && random.IntN(100) == 0 {
				name[random.IntN(len(name))] = "\"\\\n\xff"[random.IntN(4)]
			}
			number := []float64{math.Inf(1), math.NaN(), 1e-9, 0.25, random.Float64()}[random.IntN(5)]
			names = wire.AppendBytes(names, name)
			values.Append(row.FloatValue(number))
			expected = fmt.Appendf(expected, "%s%s%s=%s;", beforeName, AppendJSONString(nil, name), afterName, formatWithStrconv(nil, number))
		}
		if actual := printer.AppendSamples(nil, names, &values, 0, values.Len()); !bytes.Equal(actual, expected) {
			t.Fatalf("iteration %d gives\n%s, expected\n%s", iteration, actual, expected)
		}
	}
}
