package row

import (
	"math/rand/v2"
	"testing"
)

func TestSkipShortRowsAcceptsNoMalformedRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	values := []Value{FloatValue(1.5), IntValue(-70_000), BoolValue(true), BoolValue(false), StringValue([]byte("OK (0x0)"))}
	for range 2000 {
		var rows []byte
		for range 4 {
			rows = AppendRow(rows, 1, 2, Field{Index: 0, Value: values[random.IntN(len(values))]}, Field{Index: 1, Value: values[random.IntN(len(values))]})
		}
		sizeBytes := len(rows)
		rows = append(rows, make([]byte, maxShortRowBytes)...)
		if actual := skipShortRows(rows); actual != sizeBytes {
			t.Fatalf("skipShortRows(%x) = %d, expected %d", rows, actual, sizeBytes)
		}
		for range 100 {
			offset := random.IntN(sizeBytes)
			original := rows[offset]
			rows[offset] = [...]byte{byte(random.Uint32()), 0xff, 2, original + 1, original - 1}[random.IntN(5)]
			for rest := rows[:skipShortRows(rows)]; len(rest) > 0; {
				current, _, err := validateRow(rest, false)
				if err != nil {
					t.Fatalf("skipShortRows accepted %x, of which validateRow reports: %v", rest, err)
				}
				rest = rest[len(current):]
			}
			rows[offset] = original
		}
	}
}
