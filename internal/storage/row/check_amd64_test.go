//go:build !purego

package row

import (
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

func drawCommonRow(random *rand.Rand, dst []byte) []byte {
	builder := BeginRow(dst, 0, 0)
	kindCount := 1 + random.IntN(7)
	for field := range FieldIndex(1 + random.IntN(100)) {
		values := [...]Value{
			{}, BoolValue(field%2 == 0), IntValue(random.Int64() >> random.IntN(64)), FloatValue(random.NormFloat64()),
			{Kind: Kind(random.IntN(int(MaxScale) + 1)), Bits: uint64(int64(random.Uint64()) >> (12 + random.IntN(52)))},
			{Kind: KindFloat32, Bits: uint64(math.Float32bits(float32(random.NormFloat64())))}, StringValue(make([]byte, random.IntN(128))),
		}
		if random.IntN(10) == 0 {
			field = FieldIndex(random.IntN(1<<15) >> random.IntN(16))
		}
		builder.Add(field, values[random.IntN(kindCount)])
	}
	return builder.Finish()
}

// requireValidPrefix checks that the scalar validation accepts whatever the kernel does.
func requireValidPrefix(t *testing.T, rows []byte) {
	for _, mode := range []string{"check", "validate", "AVX2"} {
		checksText := mode == "validate"
		length, actualCount := measureValidPrefix(rows, checksText)
		if mode == "AVX2" && hasAVX2CheckKernel {
			length = skipValidRowsAVX2(rows, &avx2CheckRules)
		}
		expectedCount := 0
		for rest := rows[:length]; len(rest) > 0; {
			current, valueCount, err := validateRow(rest, checksText)
			if err != nil {
				t.Fatalf("the kernel accepted %x: %v", rest, err)
			}
			rest = rest[len(current):]
			expectedCount += valueCount
		}
		if checksText && actualCount != expectedCount {
			t.Fatalf("the kernel counted %d values in %x, expected %d", actualCount, rows[:length], expectedCount)
		}
	}
}

func TestCheckKernelAcceptsCommonRowsAndNoMalformedOnes(t *testing.T) {
	if !hasAVX2CheckKernel {
		t.Skip("the processor lacks AVX2")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		rows := drawCommonRow(random, drawCommonRow(random, nil))
		padded := slices.Concat(rows, make([]byte, 64)) // No row ends at the end of a page.
		if actual, _ := measureValidPrefix(padded, false); actual != len(rows) || skipValidRowsAVX2(padded, &avx2CheckRules) != len(rows) {
			t.Fatalf("a kernel refused a row of %x, expected it to accept all", rows)
		}
		for range 50 {
			offset := random.IntN(len(rows))
			original := rows[offset]
			rows[offset] = [...]byte{byte(random.Uint32()), 0xff, 0x7f, 0x40, 2, original + 1, original - 1}[random.IntN(7)]
			requireValidPrefix(t, rows)
			rows[offset] = original
		}
	}
}

func TestCheckKernelsReadNoPageAfterTheRows(t *testing.T) {
	pageBytes := os.Getpagesize()
	memory := guardtest.Allocate[byte](t, pageBytes, 0)
	random := rand.New(rand.NewPCG(2, 2))
	for range 20_000 {
		rows := AppendRow(drawCommonRow(random, nil), 0, 0, Field{})
		if end := pageBytes - random.IntN(64); len(rows) <= end {
			copy(memory[end-len(rows):], rows)
			requireValidPrefix(t, memory[end-len(rows):end])
		}
	}
}

func FuzzCheckKernel(f *testing.F) {
	f.Add(drawCommonRow(rand.New(rand.NewPCG(1, 1)), nil)[HeaderBytes:])
	f.Fuzz(func(t *testing.T, values []byte) {
		encoded := append(make([]byte, HeaderBytes), values...)
		PutHeader(encoded, 0, 0)
		requireValidPrefix(t, encoded)
	})
}
