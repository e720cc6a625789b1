package row

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The rows have jumps in both directions and of every payload size, and payloads and text that look like jumps.
func TestFindEqualsCursor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for iteration := range 5000 {
		fieldLimit := []int{4, 40, 140, 300}[iteration%4]
		encoded := Row(slices.Repeat([]byte{0}, HeaderBytes))
		for range 1 + random.IntN(30) {
			if random.IntN(2+iteration%7) == 0 {
				target := random.IntN(fieldLimit)
				tag := byte(KindJump)<<3 | byte(random.IntN(8))
				encoded = append(encoded, tag)
				for index := range payloadBytes(tag) {
					encoded = append(encoded, byte(target>>(8*index)))
				}
			}
			value := drawValue(random)
			if random.IntN(20) == 0 {
				value = UintValue(uint64(random.IntN(fieldLimit))<<8 | 0xf8 | random.Uint64N(8))
			}
			encoded = AppendValue(encoded, value)
		}
		PutHeader(encoded, SourceID(random.Uint32()), random.Int64())
		expectedValues := map[FieldIndex]Value{}
		for values := encoded.Values(); values.Next(); {
			expectedValues[values.Field] = values.Value
		}
		for field := range FieldIndex(fieldLimit + 30) {
			expected, isExpected := expectedValues[field]
			if actual, isFound := encoded.Find(field); isFound != isExpected || !actual.Equal(expected) {
				t.Fatalf("field %d of row %x is %v, %v, expected %v, %v", field, encoded, actual, isFound, expected, isExpected)
			}
		}
	}
}
