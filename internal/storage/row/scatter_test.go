package row

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

func TestScatterNumbersEqualsCursor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for iteration := range 5000 {
		count := random.IntN(12)
		slots := guardtest.Allocate[uint32](t, count+1, 0)
		for field, slot := range random.Perm(count) {
			slots[field] = uint32(slot)
			if random.IntN(8) == 0 {
				slots[field] = uint32(count)
			}
		}
		slots[count] = uint32(count)
		timestamps := make([]int64, count+1)
		kinds := make([]Kind, count+1)
		bits := make([]uint64, count+1)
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
		encoded = guardtest.Clone(t, encoded, 0)
		expectedTimestamps := slices.Clone(timestamps)
		expectedKinds := slices.Clone(kinds)
		expectedBits := slices.Clone(bits)
		for values := Row(encoded).Values(); values.Next() && values.Value.Kind != KindString; {
			if slot := slots[min(int(values.Field), count)]; expectedTimestamps[slot] <= 0 {
				expectedTimestamps[slot] = 0
				expectedKinds[slot] = values.Value.Kind
				expectedBits[slot] = values.Value.Bits
			}
		}
		scatter := []func([]uint32, []int64, []Kind, []uint64) (bool, bool){Row(encoded).ScatterNumbers, Row(encoded).scatterPortably}[iteration%2]
		actualFinished, actualDense := scatter(slots, timestamps, kinds, bits)
		if actualFinished != isFinished || actualDense != (isFinished && isDense && valueCount == count) ||
			!slices.Equal(timestamps[:count], expectedTimestamps[:count]) || !slices.Equal(kinds[:count], expectedKinds[:count]) ||
			!slices.Equal(bits[:count], expectedBits[:count]) {
			t.Fatalf("row %x gives %v, %v, %v, %v, %v, expected %v, %v, %v", encoded, actualFinished, actualDense, timestamps, kinds, bits,
				expectedTimestamps, expectedKinds, expectedBits)
		}
	}
}
