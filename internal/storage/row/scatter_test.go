package row

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestScatterNumbersEqualsCursor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for iteration := range 5000 {
		count := random.IntN(12)
		capacity := count + iteration%2 // Without a spare element, the portable loop runs.
		timestamps := make([]int64, count, capacity)
		kinds := make([]Kind, count, capacity)
		bits := make([]uint64, count, capacity)
		for index := range timestamps {
			timestamps[index] = random.Int64N(4) - 2
		}
		encoded := make([]byte, HeaderBytes)
		isDense := true
		isFinished := true
		valueCount := max(1, count+random.IntN(3)-1)
		for range valueCount {
			if random.IntN(8) == 0 {
				encoded = AppendNumber(encoded, KindJump, uint64(random.IntN(14)<<(8*random.IntN(8)/7)))
				isDense = false
			}
			magnitude := int64(random.Uint64()) >> random.IntN(65)
			value := []Value{IntValue(magnitude), UintValue(uint64(magnitude)), FloatValue(float64(magnitude>>20) / 100), FloatValue(random.Float64()), BoolValue(magnitude < 0)}[random.IntN(5)]
			if random.IntN(100) == 0 {
				value = StringValue([]byte("text"))
				isFinished = false
			}
			encoded = AppendValue(encoded, value)
		}
		PutHeader(encoded, 0, 0)
		expectedTimestamps := slices.Clone(timestamps)
		expectedKinds := slices.Clone(kinds)
		expectedBits := slices.Clone(bits)
		for values := Row(encoded).Values(); values.Next() && values.Value.Kind != KindString; {
			if field := int(values.Field); field < count && expectedTimestamps[field] <= 0 {
				expectedTimestamps[field] = 0
				expectedKinds[field] = values.Value.Kind
				expectedBits[field] = values.Value.Bits
			}
		}
		actualFinished, actualDense := Row(encoded).ScatterNumbers(timestamps, kinds, bits)
		if actualFinished != isFinished || actualDense != (isFinished && isDense && valueCount == count) ||
			!slices.Equal(timestamps, expectedTimestamps) || !slices.Equal(kinds, expectedKinds) || !slices.Equal(bits, expectedBits) {
			t.Fatalf("row %x gives %v, %v, %v, %v, %v, expected %v, %v, %v", encoded, actualFinished, actualDense, timestamps, kinds, bits,
				expectedTimestamps, expectedKinds, expectedBits)
		}
	}
}
