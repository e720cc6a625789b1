package codec

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func requireTimestampRoundTrip(t *testing.T, encoder *Encoder, expected []int64) (byteCount int) {
	t.Helper()
	block := encoder.AppendTimestamps(nil, expected)
	actual, err := new(Decoder).DecodeTimestamps([]int64{7}, block, len(expected))
	if err != nil || actual[0] != 7 || !slices.Equal(actual[1:], expected) {
		t.Fatalf("DecodeTimestamps = %v, %v; expected 7 and %v", actual, err, expected)
	}
	return len(block)
}

func TestExtremeTimestampsRoundTrip(t *testing.T) {
	var encoder Encoder
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 5))
		drawExtreme := func() int64 { return int64(generateExtremeValue(random, row.KindInt).Bits) }
		timestamps := make([]int64, random.IntN(1<<random.IntN(12)))
		timestamp, factor, interval := drawExtreme(), drawExtreme(), random.Int64N(1000)
		jitterLimit, jumpInterval := int64(1)<<random.IntN(1<<random.IntN(6)), 1<<random.IntN(14)
		for index := range timestamps {
			timestamp += factor * (interval + random.Int64N(jitterLimit))
			if random.IntN(jumpInterval) == 0 {
				timestamp = drawExtreme()
			}
			timestamps[index] = timestamp
		}
		encoder.Effort = Effort(seed % 2)
		requireTimestampRoundTrip(t, &encoder, timestamps)
	}
}

func TestTimestampSizes(t *testing.T) {
	const count = 4096
	for _, test := range []struct {
		name               string
		jitterMilliseconds int64
		missingPercent     int
		maxBytes           int
	}{
		{"regular", 1, 0, 16},
		{"missing", 1, 5, count / 16},
		{"jittered", 32, 0, count * 6 / 8},
		{"jittered and missing", 32, 5, count * 7 / 8},
	} {
		random := rand.New(rand.NewPCG(1, 6))
		var timestamps []int64
		for tick := int64(3.6e9); len(timestamps) < count; tick++ {
			if random.IntN(100) >= test.missingPercent {
				timestamps = append(timestamps, (500*tick+random.Int64N(test.jitterMilliseconds))*int64(time.Millisecond))
			}
		}
		byteCount := requireTimestampRoundTrip(t, &Encoder{Effort: Compact}, timestamps)
		t.Logf("%s: compact/4096 %d bytes, fast/120 %d bytes", test.name, byteCount, requireTimestampRoundTrip(t, new(Encoder), timestamps[:120]))
		if byteCount > test.maxBytes {
			t.Errorf("%s: %d timestamps take %d bytes, expected at most %d", test.name, count, byteCount, test.maxBytes)
		}
	}
}

func FuzzDecodeTimestamps(f *testing.F) {
	f.Add(new(Encoder).AppendTimestamps(nil, []int64{1000, 2000, 3000, 5000, 6000}), uint16(5))
	f.Fuzz(func(t *testing.T, block []byte, count uint16) {
		if timestamps, err := new(Decoder).DecodeTimestamps(nil, block, int(count)); err == nil {
			requireTimestampRoundTrip(t, &Encoder{Effort: Effort(count % 2)}, timestamps)
		}
	})
}
