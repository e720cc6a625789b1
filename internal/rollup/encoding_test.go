package rollup

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

func generateSummaries(random *rand.Rand, next func(*rand.Rand) row.Value, bucketCount, bucketLength int) ([]int64, []Summary) {
	timestamps, column := generateReadings(random, next, bucketCount*bucketLength)
	bucketStarts, summaries := make([]int64, bucketCount), make([]Summary, bucketCount)
	for index := range summaries {
		bucketStarts[index] = timestamps[index*bucketLength]
		summaries[index].AddColumn(timestamps, column, index*bucketLength, (index+1)*bucketLength)
	}
	return bucketStarts, summaries
}

func TestSummariesRoundTrip(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		source := valueSources[seed%uint64(len(valueSources))]
		expectedStarts, expected := generateSummaries(random, source.next, 1+random.IntN(1<<random.IntN(11)), 1+random.IntN(30))
		if seed%3 == 0 {
			expectedStarts[0] = math.MinInt64
			expected[0].Add(math.MaxInt64, row.FloatValue(math.Inf(1)))
		}
		block := encoder.AppendSummaries(nil, expectedStarts, expected)
		actualStarts, actual, err := decoder.DecodeSummaries(nil, nil, block, len(expected))
		if err != nil || !slices.Equal(actualStarts, expectedStarts) {
			t.Fatalf("seed %d: bucket starts = %v, %v; expected %v", seed, actualStarts, err, expectedStarts)
		}
		for index := range expected {
			a, b := &actual[index], &expected[index]
			if !haveEqualSelections(a, b) || math.Float64bits(a.Sum) != math.Float64bits(b.Sum) || math.Float64bits(a.M2) != math.Float64bits(b.M2) {
				t.Fatalf("seed %d: summary %d = %+v, expected %+v", seed, index, *a, *b)
			}
		}
		if _, _, err := decoder.DecodeSummaries(nil, nil, block[:random.IntN(len(block))], len(expected)); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("seed %d: truncated block gave error %v, expected ErrMalformed", seed, err)
		}
	}
}

func FuzzDecodeSummaries(f *testing.F) {
	for _, source := range valueSources {
		bucketStarts, summaries := generateSummaries(rand.New(rand.NewPCG(1, 2)), source.next, 12, 5)
		f.Add(new(Encoder).AppendSummaries(nil, bucketStarts, summaries), uint16(len(summaries)))
	}
	f.Fuzz(func(t *testing.T, block []byte, count uint16) {
		bucketStarts, summaries, err := new(Decoder).DecodeSummaries(nil, nil, block, int(count))
		if err == nil && (len(bucketStarts) != int(count) || len(summaries) != int(count)) {
			t.Fatalf("decoded %d bucket starts and %d summaries, expected %d", len(bucketStarts), len(summaries), count)
		}
	})
}

func BenchmarkDecodeSummaries(b *testing.B) {
	const bucketCount = 144
	bucketStarts, summaries := generateSummaries(rand.New(rand.NewPCG(1, 3)), valueSources[0].next, bucketCount, 1200)
	block := new(Encoder).AppendSummaries(nil, bucketStarts, summaries)
	var decoder Decoder
	for b.Loop() {
		if _, _, err := decoder.DecodeSummaries(bucketStarts[:0], summaries[:0], block, bucketCount); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*bucketCount), "ns/summary")
	b.ReportMetric(float64(len(block))/bucketCount, "bytes/summary")
}
