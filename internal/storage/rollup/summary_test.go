package rollup

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var stalenessMarker = row.Value{Kind: row.KindFloat64, Bits: stalenessMarkerBits}

// valueSources each give values that take another path through AddColumn.
var valueSources = []struct {
	name string
	next func(random *rand.Rand) row.Value
}{
	{"decimals", func(random *rand.Rand) row.Value { return row.Value{Kind: 2, Bits: uint64(random.Int64N(2000) - 500)} }},
	{"mixed_scales", func(random *rand.Rand) row.Value { return row.FloatValue(float64(random.IntN(2000)) / 100) }},
	{"float32", func(random *rand.Rand) row.Value { return row.FloatValue(float64(float32(random.NormFloat64()))) }},
	{"large_offset", func(random *rand.Rand) row.Value { return row.FloatValue(1e9 + random.NormFloat64()) }},
	{"widest_mantissas", func(random *rand.Rand) row.Value {
		return row.IntValue(maxRunMagnitude - 1 - random.Int64N(2)*(maxRunRange-1))
	}},
	{"wide_integers", func(random *rand.Rand) row.Value { return row.IntValue(random.Int64N(1 << 40)) }},
	{"full_integers", func(random *rand.Rand) row.Value { return row.IntValue(int64(random.Uint64())) }},
	{"full_unsigned", func(random *rand.Rand) row.Value { return row.UintValue(random.Uint64N(8) - 4) }},
	{"booleans", func(random *rand.Rand) row.Value { return row.BoolValue(random.IntN(2) == 0) }},
	{"mixed_types", func(random *rand.Rand) row.Value {
		return []row.Value{
			row.IntValue(1), row.FloatValue(1), row.BoolValue(true), row.UintValue(0), row.FloatValue(0),
			row.FloatValue(math.Copysign(0, -1)), row.StringValue([]byte("7")), stalenessMarker,
		}[random.IntN(8)]
	}},
}

func generateReadings(random *rand.Rand, next func(*rand.Rand) row.Value, count int) ([]int64, *codec.Column) {
	timestamps, column := make([]int64, count), new(codec.Column)
	for index := range timestamps {
		timestamps[index] = int64(index-3) * 5e8
		column.Append(next(random))
	}
	return timestamps, column
}

// computeExactMoments returns the sum and M2 of the numeric values, from 400-bit arithmetic.
func computeExactMoments(column *codec.Column) (sum, m2 float64) {
	const precision = 400
	total, squares, count := new(big.Float).SetPrec(precision), new(big.Float).SetPrec(precision), 0.0
	for index, kind := range column.Kinds {
		if IsNumeric(kind, column.Bits[index]) {
			value := big.NewFloat(column.Value(index).Float64()).SetPrec(precision)
			total.Add(total, value)
			squares.Add(squares, value.Mul(value, value))
			count++
		}
	}
	sum, _ = total.Float64()
	m2, _ = squares.Sub(squares, total.Quo(total.Mul(total, total), big.NewFloat(max(count, 1)))).Float64()
	return sum, m2
}

func haveEqualSelections(a, b *Summary) bool {
	return a.Count == b.Count && a.FirstTimestamp == b.FirstTimestamp && a.LastTimestamp == b.LastTimestamp &&
		a.Min.Value().Equal(b.Min.Value()) && a.Max.Value().Equal(b.Max.Value()) &&
		a.First.Value().Equal(b.First.Value()) && a.Last.Value().Equal(b.Last.Value())
}

func TestMergedRangesMatchSingleReadings(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		source := valueSources[seed%uint64(len(valueSources))]
		timestamps, column := generateReadings(random, source.next, 1+random.IntN(1<<random.IntN(15)))
		var expected, actual Summary
		for _, index := range random.Perm(column.Len()) {
			expected.Add(timestamps[index], column.Value(index))
		}
		var parts []Summary
		for start := 0; start < column.Len(); {
			end := min(start+random.IntN(1<<random.IntN(16))+random.IntN(2), column.Len())
			parts = append(parts, Summary{})
			parts[len(parts)-1].AddColumn(timestamps, column, start, end)
			start = end
		}
		for _, index := range random.Perm(len(parts)) {
			actual.Merge(&parts[index])
		}
		if !haveEqualSelections(&actual, &expected) {
			t.Fatalf("seed %d, %s: summary = %+v, expected %+v", seed, source.name, actual, expected)
		}
		sum, m2 := computeExactMoments(column)
		// A sum of squares would err by about magnitude^2 * 1e-16 per value: 100 for large_offset.
		magnitude := float64(actual.Count) * max(math.Abs(actual.Min.Float64()), math.Abs(actual.Max.Float64()))
		for _, summary := range []Summary{actual, expected} {
			if !(math.Abs(summary.Sum-sum) <= 1e-13*magnitude && math.Abs(summary.M2-m2) <= 1e-12*m2+1e-14*magnitude*math.Sqrt(m2)) {
				t.Fatalf("seed %d, %s: Sum, M2 = %v, %v; expected %v, %v", seed, source.name, summary.Sum, summary.M2, sum, m2)
			}
		}
	}
}

func summarizeValues(values ...row.Value) Summary {
	var column codec.Column
	var timestamps []int64
	for index, value := range values {
		column.Append(value)
		timestamps = append(timestamps, int64(index))
	}
	var summary Summary
	summary.AddColumn(timestamps, &column, 0, column.Len())
	return summary
}

func TestExtremaAreExact(t *testing.T) {
	nan, negativeZero := row.FloatValue(math.NaN()), row.FloatValue(math.Copysign(0, -1))
	for _, test := range []struct{ least, middle, greatest row.Value }{
		{row.IntValue(1 << 60), row.IntValue(1<<60 + 1), row.IntValue(1<<60 + 2)},
		{row.IntValue(math.MinInt64), row.IntValue(math.MinInt64 + 1), row.IntValue(math.MinInt64 + 2)},
		{row.IntValue(math.MaxInt64), row.FloatValue(1 << 63), row.UintValue(1<<63 + 1)},
		{row.UintValue(math.MaxUint64 - 1), row.UintValue(math.MaxUint64), row.FloatValue(1 << 64)},
		{negativeZero, row.FloatValue(0), row.FloatValue(0)},
		{row.FloatValue(math.Inf(-1)), nan, row.FloatValue(2)},
		{nan, stalenessMarker, nan},
	} {
		for _, summary := range []Summary{
			summarizeValues(test.middle, test.least, test.greatest), summarizeValues(test.greatest, test.middle, test.least),
		} {
			if !summary.Min.Value().Equal(test.least) || !summary.Max.Value().Equal(test.greatest) {
				t.Errorf("Min, Max = %v, %v; expected %v, %v", summary.Min.Value(), summary.Max.Value(), test.least, test.greatest)
			}
		}
	}
}

func TestStringsAndStalenessMarkersAreSkipped(t *testing.T) {
	summary := summarizeValues(stalenessMarker, row.IntValue(2), row.StringValue([]byte("9")), row.FloatValue(4), stalenessMarker)
	if summary.Count != 2 || summary.Mean() != 3 || summary.StandardDeviation() != 1 || summary.FirstTimestamp != 1 || summary.LastTimestamp != 3 {
		t.Fatalf("summary = %+v, expected that of 2 at timestamp 1 and 4 at timestamp 3", summary)
	}
}

func TestStandardDeviationOfSpecialSeries(t *testing.T) {
	var constant Summary
	for timestamp := range int64(1000) {
		constant.Add(timestamp, row.FloatValue(0.1))
	}
	if actual := constant.StandardDeviation(); actual != 0 {
		t.Errorf("standard deviation of a constant = %v, expected 0", actual)
	}
	for _, value := range []float64{math.NaN(), math.Inf(1)} {
		summary := summarizeValues(row.FloatValue(value), row.FloatValue(value))
		if actual := summary.StandardDeviation(); !math.IsNaN(actual) {
			t.Errorf("standard deviation of %v = %v, expected NaN", value, actual)
		}
	}
}

func TestBucketStart(t *testing.T) {
	for _, test := range []struct{ timestamp, step, expected int64 }{
		{0, 10, 0}, {9, 10, 0}, {10, 10, 10}, {-1, 10, -10}, {-10, 10, -10},
		{math.MinInt64 + 1, 10, math.MinInt64}, {math.MaxInt64, 10, math.MaxInt64 - 7}, {-1, math.MaxInt64, -math.MaxInt64},
	} {
		if actual := BucketStart(test.timestamp, test.step); actual != test.expected {
			t.Errorf("BucketStart(%d, %d) = %d, expected %d", test.timestamp, test.step, actual, test.expected)
		}
	}
}

func BenchmarkAddColumn(b *testing.B) {
	for _, source := range valueSources {
		b.Run(source.name, func(b *testing.B) {
			timestamps, column := generateReadings(rand.New(rand.NewPCG(1, 0)), source.next, 1200)
			for b.Loop() {
				var summary Summary
				summary.AddColumn(timestamps, column, 0, column.Len())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*column.Len()), "ns/value")
		})
	}
}

func TestAddEqualsMergeOfOneReading(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	extremes := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, -math.MaxFloat64, 1e200, -1e154, 5e-324}
	for iteration := range 2000 {
		source := valueSources[iteration%len(valueSources)]
		var actual, expected Summary
		for range 50 {
			timestamp, value := random.Int64N(40)-20, source.next(random)
			if iteration%3 == 0 && random.IntN(10) == 0 {
				value = row.FloatValue(extremes[random.IntN(len(extremes))])
			}
			actual.Add(timestamp, value)
			if IsNumeric(value.Kind, value.Bits) {
				var single Summary
				single.SetReading(timestamp, Number{Kind: value.Kind, Bits: value.Bits})
				expected.Merge(&single)
			}
			// The shortest text of a float64 identifies it, and equals that of another NaN.
			if actualText, expectedText := fmt.Sprint(actual), fmt.Sprint(expected); actualText != expectedText {
				t.Fatalf("%s: adding %v at %d gives %s, expected %s", source.name, value, timestamp, actualText, expectedText)
			}
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	timestamps, column := generateReadings(rand.New(rand.NewPCG(1, 2)), valueSources[1].next, 512)
	for b.Loop() {
		var summary Summary
		for index, timestamp := range timestamps {
			summary.Add(timestamp, row.Value{Kind: column.Kinds[index], Bits: column.Bits[index]})
		}
	}
}
